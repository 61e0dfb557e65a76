# The first of a plugin's teardowns takes away what the others need

Status: open

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin's `teardown` writes its rows out through a scratch folder, and removes that. Only one process's rows arrive, and only the worker's log says so. Dask tears down once, with all rows. 0.3 lost them all.
- **Cause:** `Plugins._tear_down` in task/plugins.py runs the teardown once for each stored set of attributes, after a single set-up.
- **Fix:** In part. Teardowns take turns, and each is lent the folders that earlier ones have removed (task/removals.py), which cures the case above. Rows are still lost if the teardown needs a file that set-up made and an earlier teardown removed, or if one that takes over 1 s overlaps with another that removes the folder. Withholding the removals of all but the last cured those too, but was undone, as it [broke plainer teardowns](teardown-cannot-replace-its-output.md). Repeating the set-up before each was rejected, as it would empty a file opened with `w`, and merging the stored attributes would have to guess how.
- **Cost:** A teardown waits up to 1 s for its turn.
- **Test:** `tests/cluster/test_teardowns.py`
