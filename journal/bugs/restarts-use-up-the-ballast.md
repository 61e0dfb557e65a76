# Many restarts on a full state disk use up the ballast's room

Status: fixed

- **Found by:** an independent test of the fix to the ballast
- **Showed as:** Another file had filled the disk, and the scheduler was restarted after every 600 small jobs. After 14 restarts, a job got no result. With no restart, 9,000 ran. The last release gave `ClusterFull` after 468 jobs, in one run.
- **Cause:** `PastJobs.write` lets the history grow by `SHORTAGE_BYTES` from its size at the start of a shortage. A restart forgets that size, and grants as much again.
- **Fix:** A scheduler that starts in a shortage lets the history grow only to the next multiple of that, so every restart finds the same limit.
- **Cost:** None.
- **Test:** `tests/core/test_history.py::test_restarts_in_one_shortage_give_the_history_no_more_room`
