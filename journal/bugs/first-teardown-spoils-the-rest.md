# The first of a plugin's teardowns takes away what the others need

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin's `teardown` writes its rows out through a scratch folder, and removes that. Only one process's rows arrive, and only the worker's log says so. Dask tears down once, with all rows. 0.3 lost them all.
- **Cause:** `Plugins._tear_down` in task/plugins/lifecycle.py runs the teardown once for each stored set of attributes, after a single set-up.
- **Fix:** Each teardown follows a set-up of its own, by [one rule](../set-up-scopes.md). Lending folders, withholding removals and storing attributes were all tried before, and are gone.
- **Cost:** Each task process repeats the set-up.
- **Test:** `tests/cluster/test_teardowns.py::test_each_process_that_gathers_rows_has_its_own_pair`
