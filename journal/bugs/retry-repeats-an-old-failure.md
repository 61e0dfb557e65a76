# `retry` just after a scheduler's restart can repeat an old failure

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** A result is lost, and its input's second run raises because a source is down. The
  scheduler restarts, and a `retry` fails again. The source is back within 30 s, but the next `retry` runs
  nothing, and ends with the old error. One more `retry` gives the result.
- **Cause:** For 30 s after a restart, a failed second run is `MISSING`, as its
  original may return. `Failures.retrying` took back only failures that have been recorded.
- **Fix:** `retry` also starts the `MISSING` tasks that its results lack.
- **Test:** `tests/cluster/test_retry_while_awaited.py`
