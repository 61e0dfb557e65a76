# A lost `once` task's error waits behind a busy worker

Status: fixed

- **Found by:** an independent review of replaced checks
- **Showed as:** A `once` task's worker was killed. Its future stayed pending for as long as its other worker had tasks of a higher priority, though it could only fail.
- **Cause:** Such a task was queued like any other, and judged only as it was about to be sent.
- **Fix:** `SecondRuns.cycle` judges queued ones in the same way, as soon as any worker could take them.
- **Cost:** A look at up to 2,000 tasks a cycle, of those that have begun or are being made again.
- **Test:** `tests/core/test_once.py`
