# A result whose save a broken link interrupted is never saved

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** After a worker's link was reset, tasks that appended a row and returned 20 KB were reported as finished. When that worker was killed later, 420 added their rows again, or failed with `KilledWorker`. With three workers, resets of 0.2 s repeated 409 of 3,000 rows at once. The last release does the same.
- **Cause:** `Saving` forgot a result that was not ready, or that it had twice failed to copy. Only a second run or a restart took it up again.
- **Fix:** Such a result stays owed. When it is back it is saved before its user hears of it, and one that was given up is tried again at doubling intervals. Its second run waits `worker_timeout` for a holder that is not known to have ended.
- **Cost:** Those second runs start up to 4 s later.
- **Test:** `tests/core/test_owed_saves.py`
