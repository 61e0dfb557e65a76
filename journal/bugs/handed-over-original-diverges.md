# An original that is handed over during its second run can raise `ResultDiverged`

Status: open

- **Found by:** the project's tests, once in three whole runs, on a busy host
- **Showed as:** A frozen holder came back with a marked, unseeded result while its second run went on, and was then stopped. A task that took the result raised.
- **Cause:** Not traced. It may come from [keeping held results beside a second run that differs](second-run-deletes-a-dataset.md).
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/cluster/test_draining.py::test_an_original_that_waits_for_a_second_run_outlives_a_sigterm`, now and then
