# A plugin's teardown writes a replaced process's rows to a copy of its file

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin buffers rows, and its `teardown` writes them to a text file that it opened with `a+` or `w+`. The rows of task processes that were replaced are lost, with no error. With `a` or `w` they are kept.
- **Cause:** `Bequests.leave` in task/bequests.py stored every attribute that pickles, and cloudpickle stores a readable text file as a `StringIO`. That took the file's place for the teardown.
- **Fix:** No text file that is open for writing is stored, so the teardown uses the one that set-up opened, as with `a` or `w`.
- **Cost:** If tasks add to the very attribute that holds such a file, the teardown runs as their process ends: see [early-teardown-of-what-cannot-wait](early-teardown-of-what-cannot-wait.md).
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_repeated_set_up.py::test_a_replaced_processs_rows_reach_the_plugins_file`
