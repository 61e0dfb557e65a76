# A lost worker failed three times as many `once` tasks as before

Status: fixed

- **Found by:** killing a worker of two slots during 5,000 appends of 3 ms each
- **Showed as:** 108 tasks failed with `KilledWorker`, and 103 of them had never begun.
- **Cause:** A `once` task that is only queued on a lost worker fails too, and [quick tasks' windows](../night-by-cause.md) had grown from 60 to 250 ms.
- **Fix:** Such tasks keep the short window. In three runs, 30 to 34 failed.
- **Test:** `tests/scenarios/test_long_windows.py`
