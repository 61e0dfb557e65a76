# After a takeover, the cache still found saved results whose files had been deleted

Status: fixed

- **Found by:** running again the test that found [the first such bug](cache-hits-deleted-results-after-a-restart.md)
- **Showed as:** 1 of 30 cached results failed with `DataLost`.
- **Cause:** The cache trusted an earlier scheduler's literals, and a result that was saved in a file
  is one. The earlier test's results were small enough to be kept in a row.
- **Fix:** Literals are no exception.
- **Cost:** If a job's literal came before a restart, and a task that takes it after, that task is not cached.
- **Test:** `tests/recall/test_after_a_restart.py`
