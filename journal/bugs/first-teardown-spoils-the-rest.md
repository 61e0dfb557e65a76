# The first of a plugin's teardowns takes away what the others need

Status: open

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin's `teardown` writes its rows out through a scratch folder, and removes that. Only one process's rows arrive, and only the worker's log says so. Dask tears down once, with all rows. 0.3 lost them all.
- **Cause:** `Plugins._tear_down` in task/plugins.py runs the teardown once for each stored set of attributes, after a single set-up.
- **Fix:** None was built. Two were weighed and rejected. Repeating the set-up before each teardown would empty a file that it opens with `w`, and so lose rows that are kept today. Merging the stored attributes for one teardown has to guess how: a number may be a count, a maximum or a time.
- **Cost:** none
- **Test:** `tests/found/test_first_teardown_spoils_the_rest.py`
