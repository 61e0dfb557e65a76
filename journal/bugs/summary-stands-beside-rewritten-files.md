# A first run's summary is delivered beside a second run's files

Status: fixed

- **Found by:** an independent test of the fixes to second runs, which found that a test had been
  weakened
- **Showed as:** A writer's result is lost, and its second run writes other files. A held summary of
  the first run is still delivered, with only a warning, though it no longer describes the files.
  It used to raise `ResultDiverged`, as the writer still does. Shown in a core test.
- **Cause:** Since the fix of [second-run-deletes-a-dataset](second-run-deletes-a-dataset.md), a
  held result stood if it was not lost, even when the run that differs had written files.
- **Fix:** If the task has left a file or an object, or is one of Dask's writers, such a result is
  withheld: it raises, keeps its copies, and `retry` releases it. One that came from a query by
  `POST` still stands, with the warning.
- **Cost:** A line that the task adds to a log, which it then closes, counts as such a file.
- **Test:**
  `tests/core/test_unseen_runs.py::test_a_result_is_not_delivered_beside_files_that_were_written_again_otherwise`
