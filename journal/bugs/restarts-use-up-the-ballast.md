# Many restarts on a full state disk use up the ballast's room

Status: open

- **Found by:** an independent test of the fix to the ballast
- **Showed as:** Another file had filled the disk, and the scheduler was restarted after every 600 small jobs. After 14 restarts, a job got no result. With no restart, 9,000 ran. The last release gave `ClusterFull` after 468 jobs, in one run.
- **Cause:** `PastJobs.write` lets the history grow by `SHORTAGE_BYTES` from its size at the start of a shortage. A restart forgets that size, and grants as much again.
- **Fix:** Not tried. Keep the allowance in the state folder until the shortage ends.
- **Cost:** None.
- **Test:** `tests/core/test_history.py::test_restarts_in_one_shortage_give_the_history_no_more_room`
