# An original is used half way through its second run, if both are on one worker

Status: fixed

- **Found by:** the project's tests, once in three whole runs, on a busy host
- **Showed as:** A test of a marked, unseeded result raised `ResultDiverged` now and then. That was the documented answer. The test passed only when the original was used too early, while the second run was still writing.
- **Cause:** Any copy on the worker that was sent the second run counted as that run's result. But it may be the original, fetched as its frozen holder thawed, or listed after a reconnection.
- **Fix:** A fetched copy, and one that is listed beside its running task, wait for the run as any other original does.
- **Cost:** None.
- **Test:** `tests/core/test_strays.py::test_an_original_that_reaches_the_worker_of_the_second_run_waits_for_that` and the one after it, and `tests/cluster/test_draining.py::test_an_original_that_waits_for_a_second_run_outlives_a_sigterm`
