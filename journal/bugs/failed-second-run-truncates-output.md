# A second run that fails leaves a finished file cut short

Status: open

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A task streams rows to a file and returns a large result. Its worker is paused, and a
  second run empties the file. That run then raises, or is stopped at a status file that the script has
  rewritten. The original returns, so there is no error, but rows are missing. The last release has
  the first form.
- **Cause:** A second run rewrites its files in place, and its failure was forgiven without asking
  whether it had begun to.
- **Fixed in part:** A run is stopped before it rewrites anything if [its sources](second-run-empties-its-output.md)
  have changed, or another file that it wrote. If it raises or is stopped after changing an older file,
  its client is warned and its result is withheld.
- **Mended after review:** At first `retry` did not run it again. It gave `DataLost` or `ResultDiverged` for good,
  or the original beside the short file.
- **Left:** That file stays incomplete: the old contents would have to be kept aside. Nobody is warned
  if the run fails by crashing or for memory, or if it was a child that rewrote the file, or if one of its
  `retries` then fails before it opens the file. There is only the warning if the original of a later result
  returns. A copy that arrives between `retry` and the start of its run is used in place of that run.
- **Cost:** The paths that a task wrote are journalled, if it wrote several and returned a large result.
  `DataLost` even if the second run would have left the changed file alone. The result is withheld even
  if the rewrite was complete, and `retry` discards it.
- **Test:** `tests/cluster/test_files_cut_short.py`, which ends with an expected failure, the last in `tests/cluster/test_rewritten_files.py`, and those on a status and on raising in
  `tests/task/test_fenced_sources.py`, of which the second is an expected failure
