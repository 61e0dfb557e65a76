# A thousand old results kept a full worker from using the store

Status: fixed

- **Found by:** an independent test at the system's limits
- **Showed as:** A job failed with `ClusterFull` beside an empty store, after 1,200 small arrays had
  been scattered.
- **Cause:** The search for something to move, or for what a leaving worker could give, always
  stopped at the same 1,000 results.
- **Fix:** Both go on from a cursor, and come round again.
- **Test:** `tests/core/test_copies_apart.py`
