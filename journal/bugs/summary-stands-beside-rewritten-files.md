# A first run's summary is delivered beside a second run's files

Status: open

- **Found by:** an independent test of the fixes to second runs, which found that a test had been
  weakened
- **Showed as:** A writer's result is lost, and its second run writes other files. A held summary of
  the first run is still delivered, with only a warning, though it no longer describes the files.
  It used to raise `ResultDiverged`, as the writer still does. Shown in a core test.
- **Cause:** Since the fix of [second-run-deletes-a-dataset](second-run-deletes-a-dataset.md),
  `Generations._dispute` lets a held result stand if it was not lost, even when the run that differs
  had side effects.
- **Fix:** None tried. Such a result could be withheld, so that it raises but keeps its copies. The
  test beside this one, which expects the warning, would then go.
- **Test:**
  `tests/core/test_unseen_runs.py::test_a_result_is_not_delivered_beside_files_that_were_written_again_otherwise`
