# A second run that fails leaves a finished file cut short

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A task streams rows to a file and returns a large result. Its worker is paused, and a
  second run empties the file. That run then raises, or is stopped at a status file that the script has
  rewritten. The original returns, so there is no error, but rows are missing. The last release has
  the first form.
- **Cause:** A second run rewrites its files in place, and its failure was forgiven without asking
  whether it had begun to.
- **Earlier:** A run is stopped before it rewrites anything if [its sources](second-run-empties-its-output.md)
  have changed, or another file that it wrote. If it raises or is stopped after changing an older file,
  its client is warned and its result is withheld.
- **Mended after review:** At first `retry` did not run it again. It gave `DataLost` or `ResultDiverged` for good,
  or the original beside the short file.
- **That left:** That file stays incomplete: the old contents would have to be kept aside. Nobody is warned
  if the run fails by crashing or for memory, or if it was a child that rewrote the file, or if one of its
  `retries` then fails before it opens the file. There is only the warning if the original of a later result
  returns. A copy that arrives between `retry` and the start of its run is used in place of that run.
- **Fix:** A second run [rewrites nothing](../replays.md) now.
- **Test:** `tests/task/test_replay.py::test_one_that_raises_or_dies_leaves_its_file_whole`, and `tests/cluster/test_files_cut_short.py`
