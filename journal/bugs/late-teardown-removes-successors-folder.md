# An unregistered plugin's slow teardown removes the next plugin's folder

Status: open

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin's `teardown` takes a second to send its rows, and then removes its folder. It is unregistered, and a new version that uses the same folder is registered. The folder then goes, and tasks fail. 0.3 kept it.
- **Cause:** `unregister_worker_plugin` returns while task processes still tear down. `Removals._come_late` in task/removals.py decides as the teardown begins that its removals are allowed, and the new set-up comes after that.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_late_teardown_removes_successors_folder.py`
