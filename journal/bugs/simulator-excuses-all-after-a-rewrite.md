# The simulator excused any divergence after a rewrite

Status: fixed

- **Found by:** a review of checks that had been loosened
- **Showed as:** Once a task with side effects had come out differently, everything that came from it could fail with `ResultDiverged`.
- **Cause:** The excuse took no account of the results that the manual says must stand.
- **Fix:** `Rewrites` does not reach past a held result that has a good copy, if it had been read, or if the task is no writer.
- **Cost:** None.
- **Test:** `tests/sim/test_rewrites.py`
