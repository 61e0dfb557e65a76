# A folder that is rolled back unmarked can hide a later standby

Status: open

- **Found by:** the simulator of roll calls, in 1 of 3,000 stories
- **Showed as:** Not seen on a real cluster. A standby's disk is rolled back to a snapshot, without
  the file `restored`. etcd goes back too, and no worker is left. An old scheduler then leads
  without the one that had joined that standby after it took over.
- **Cause:** Such a folder looks like that of a standby which is merely behind.
- **Fix:** None. With the file `restored`, which the guide asks for, the schedulers wait for an
  operator.
- **Test:** `tests/core/test_election.py::test_an_unmarked_old_folder_answers_for_nobody`
