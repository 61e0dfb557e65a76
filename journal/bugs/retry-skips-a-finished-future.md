# `retry` does nothing for a future that failed after it had finished

Status: fixed

- **Found by:** a test of the fix to [an original's early use](handed-over-original-diverges.md)
- **Showed as:** A task that took a withheld result raised `ResultDiverged`, which advises `retry`. Retrying that result had no effect.
- **Cause:** The client sent only futures whose status was `error`, and it is not told when a finished one fails.
- **Fix:** It sends finished ones too. The scheduler retries nothing for a result that is ready.
- **Cost:** `retry` of a large collection sends all its keys.
- **Test:** `tests/cluster/test_draining.py::test_an_original_that_waits_for_a_second_run_outlives_a_sigterm[True]`
