# A folder that is rolled back unmarked can hide a later standby

Status: fixed

- **Found by:** the simulator of roll calls, in 1 of 3,000 stories
- **Showed as:** Not seen on a real cluster. A standby's disk is rolled back to a snapshot, without
  the file `restored`. etcd goes back too, and no worker is left. An old scheduler then leads
  without the one that had joined that standby after it took over.
- **Cause:** Such a folder looks like that of a standby which is merely behind, and was taken for one.
- **Fix:** A rival that lacks an acknowledged write answers for nobody, unless etcd has kept running.
  Nor does a folder with the file `restored` answer for itself under its former name. Under a new
  name it waits for the schedulers that etcd or a worker knows to have joined.
- **Cost:** One `slackwater lead`, if etcd and every worker stop while a standby is behind.
- **What no cluster can see:** Let the snapshot and etcd's backup both be from the old scheduler's very
  last write, with no worker left. Every byte is then as after a power cut at that write, after which
  a cluster must start by itself. That is a restore of the whole cluster, and only the file
  `restored` can say so. The simulator excuses just that, and a restore under a new name with
  such an etcd: about 70 of 12,000 stories.
- **Test:** `tests/core/test_election.py::test_an_unmarked_old_folder_answers_for_nobody` and the two
  after it, and the simulator of roll calls, which now rolls folders back with and without that file
