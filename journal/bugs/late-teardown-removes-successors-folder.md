# An unregistered plugin's slow teardown removes the next plugin's folder

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin's `teardown` takes a second to send its rows, and then removes its folder. It is unregistered, and a new version that uses the same folder is registered. The folder then goes, and tasks fail. 0.3 kept it.
- **Cause:** `unregister_worker_plugin` returns while task processes still tear down. `Removals._come_late` in task/process/removals.py decides as the teardown begins that its removals are allowed, and the new set-up comes after that.
- **Fix:** Task processes hold a shared lock while they tear down, and the base takes it alone for a set-up. So a set-up waits for the teardowns that have begun, and one that begins later finds the folder back, or the set-up running, and removes only what it has made or opened.
- **Cost:** A plugin's set-up waits up to 30 s for teardowns that are running.
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_teardowns.py::test_teardowns_end_before_the_next_plugin_is_set_up`
