# Scripts that clear all their output were refused a restart

Status: fixed

- **Found by:** an independent test of restarted scripts
- **Showed as:** Status 125 for nights that the release restarts: two stages with `if exists: rmtree` each, an `rmtree` with a `mkdir` after it, 2,500 files removed in a loop or by `rm -rf`, and a staging folder that is removed last.
- **Cause:** A rehearsal ended at its first submission, and `mkdir` raised for a folder whose removal had been left out. Only 2,048 removals were recorded, and a removal after the tasks only with the next submission.
- **Fix:** A rehearsal takes finished tasks over, and ends before it would send one. `mkdir` succeeds there. A folder stands for its files once none of the tasks' is left in it. `rmtree` reports its end.
- **Test:** `tests/recall/test_late_clearings.py`
