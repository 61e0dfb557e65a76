# Two old standbys believe an etcd that is as old, under a new name

Status: open

- **Found by:** reasoning about `election.decide`
- **Showed as:** Not seen on a real cluster. Two standbys stop, and a fourth scheduler joins later.
  The leader and every worker are lost, and etcd is restored to the moment when the two stopped. If
  the operator starts those two under a new name before the fourth, one leads without its work.
- **Cause:** All that they can see is the same as after a plain power cut.
- **Fix:** None. Waiting for an operator whenever no worker is left would end it, at the price of a
  command after every such loss. Start the schedulers together, or the latest first.
- **Test:**
  `tests/core/test_election.py::test_two_old_folders_do_not_believe_an_etcd_that_is_as_old`
