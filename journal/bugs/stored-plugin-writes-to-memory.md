# A plugin's teardown writes a replaced process's rows to a copy of its file

Status: open

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A plugin buffers rows, and its `teardown` writes them to a text file that it opened with `a+` or `w+`. The rows of task processes that were replaced are lost, with no error. With `a` or `w` they are kept.
- **Cause:** `Bequests.leave` in task/bequests.py stores every attribute that pickles, and cloudpickle stores a readable text file as a `StringIO`. That takes the file's place for the teardown.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_stored_plugin_writes_to_memory.py`
