# A plugin's teardown did not run when its worker ended

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Rows that a plugin had buffered were lost.
- **Cause:** Processes were simply killed.
- **Fix:** Task processes and then the base tear plugins down as the worker ends. A task process that is replaced earlier tears down those that it set up itself, and stores what its tasks have added to others for the teardown at the end.
- **Cost:** Ending a process may take up to 30 s if a plugin has a teardown.
- **Test:** `tests/cluster/test_plugins.py::test_every_row_that_a_plugin_buffers_is_written_once`
