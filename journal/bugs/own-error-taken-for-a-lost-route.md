# A task's own error was taken for a lost route

Status: fixed

- **Found by:** reading the fix for [Arrow's S3 client](arrow-without-its-bucket.md)
- **Showed as:** A task tries a cache that is down, goes on without it, and later raises an `OSError` or a `TimeoutError` of its own. It ran on up to three more machines, with no `retries`.
- **Cause:** After a connection that had carried nothing, any error of those types was taken to come from it.
- **Fix:** The error must have been raised by the code that connects: Python's sockets, event loops and HTTP clients, or Arrow if the latest connection was not Python's.
- **Test:** `tests/objects/test_lost_route.py::test_no_other_failure_after_a_connection_moves_a_task`
