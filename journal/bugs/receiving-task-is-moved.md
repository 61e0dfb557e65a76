# A task that had taken records from a feed was run again, and skipped them

Status: fixed

- **Found by:** an independent test of the fix for [Arrow's client](arrow-without-its-bucket.md)
- **Showed as:** A task got five of ten records, timed out, and returned the other five from another machine. One that had ignored a refused connection ran four times for a missing file.
- **Cause:** A connection on which nothing was sent was taken to have failed, and any `OSError` to come from it.
- **Fix:** A task that has opened a connection whose use no hook reads is never moved. The error must be one that connecting can raise.
- **Test:** `tests/objects/test_lost_route.py::test_no_other_failure_after_a_connection_moves_a_task`
