# Two old standbys believe an etcd that is as old, under a new name

Status: fixed

- **Found by:** reasoning about `election.decide`
- **Showed as:** Not seen on a real cluster. Two standbys stop, and a fourth scheduler joins later.
  The leader and every worker are lost, and etcd is restored to the moment when the two stopped. If
  the operator starts those two under a new name before the fourth, one leads without its work.
- **Cause:** Their folders and etcd's keys are byte for byte what a power cut leaves, and the former
  name's mark was believed.
- **Fix:** The mark is a witness only if most of etcd's members are [the processes that the folder
  knew](../who-may-lead.md#an-etcd-that-has-kept-running). Otherwise a worker or an operator must answer.
- **Cost:** One `slackwater lead`, if a scheduler is given up after etcd and every worker have stopped.
- **Test:**
  `tests/core/test_election.py::test_two_old_folders_do_not_believe_an_etcd_that_is_as_old`, and the
  simulator of roll calls, which no longer steps around it
