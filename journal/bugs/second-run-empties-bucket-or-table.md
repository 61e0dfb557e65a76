# A task with a large result empties a finished table or S3 folder again

Status: fixed

- **Found by:** a check of the manual's limits against the rule that finished work is not repeated
- **Showed as:** A first task empties a table or a folder on S3, and returns a lookup table of over 256 KiB. Its worker is killed. It runs again, but the writers that had finished don't, so the job succeeds without their rows.
- **Cause:** Only the gate fenced a second run, and it sees only local files.
- **Fix:** `task/effects/tracking.py` kills a fenced run before botocore deletes an object that the run did not put, or SQLAlchemy drops or deletes from a table that it did not create. The task fails with `DataLost`. A plain HTTP `DELETE` is left alone, as readers send it to close a session or a cursor.
- **Cost:** A task that replaces its own table and returns much now fails when that result is lost and later tasks have finished, unless it is `repeatable`. [A later fix](fenced-run-still-harms-output.md) widened the fence.
- **Test:** `tests/libraries/test_cleared_again.py`
