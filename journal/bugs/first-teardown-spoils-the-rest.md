# The first of a plugin's teardowns takes away what the others need

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin's `teardown` writes its rows out through a scratch folder, and removes that. Only one process's rows arrive, and only the worker's log says so. Dask tears down once, with all rows. 0.3 lost them all.
- **Cause:** `Plugins._tear_down` in task/plugins.py runs the teardown once for each stored set of attributes, after a single set-up.
- **Fix:** Only the base's teardown, which is the last, removes what it has neither made nor opened (task/removals.py). The gate withholds the others' removals and notes them, and the base carries them out afterwards. One that comes after the base's, as on `unregister_worker_plugin`, is lent the folders that have gone. Teardowns also take turns. Repeating the set-up before each was rejected, as it would empty a file opened with `w`, and merging the stored attributes would have to guess how.
- **Cost:** A teardown waits up to 1 s for its turn.
- **Test:** `tests/found/test_first_teardown_spoils_the_rest.py`
