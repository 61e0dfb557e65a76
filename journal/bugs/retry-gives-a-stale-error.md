# `retry` gives an error whose cause has been mended

Status: fixed

- **Found by:** an independent test of the scheduler
- **Showed as:** With 8 slots, a sum needed 4 retries.
- **Cause:** Tasks that were running when the job failed raised later. Their takers were idle by
  then, and the retry did not look behind idle tasks.
- **Fix:** It looks behind every input that is not ready.
- **Cost:** A longer walk, in slices.
- **Test:**
  `tests/core/test_retries.py::test_one_retry_takes_back_failures_that_came_after_the_jobs_own`
