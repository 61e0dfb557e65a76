# A retry just after a scheduler's restart raises the old error of an earlier task

Status: fixed

- **Found by:** a check of the promises under load, with a takeover between a job's failure and its `retry`
- **Showed as:** One partition of a write raises. The cause is mended, and `retry` is called on the write's future while the scheduler restarts. `result()` raises the old error, although the job runs again and finishes.
- **Cause:** Only a task's own failure is in the journal. It spreads to later tasks when recovery ends, so before then those had no failure to take back, and their client was told nothing. [The earlier fix](retry-in-a-restart-raises-old-error.md) covered only the task that had raised.
- **Fix:** The client is told of every future that it names, and during recovery of every unfinished one after a retried task.
- **Cost:** one walk of the graph, for a `retry` during recovery
- **Test:** `tests/client/test_retry_in_a_restart.py`
