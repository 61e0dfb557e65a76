# A teardown that replaces an earlier run's output loses the old and the new

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin's `teardown` removes its output folder, makes it again and writes the tasks' rows there. If the folder was there, `mkdir` raises, the rows are lost, and the old folder is removed afterwards. One that removes a file and then appends keeps the old rows before the new. One that removes a lock file of its own set-up's making leaves it, so later repeats find it taken, and tasks run without the plugin's thread. All three worked before removals were withheld.
- **Cause:** `is_withheld` in gate/removals.c reports success for a removal that it has only noted, and the teardown goes on as if the name were free. The base then carries out the notes.
- **Fix:** Removals are withheld only while tasks still use the plugin, or one that has replaced it. At a worker's end and on `unregister_worker_plugin` they are real, and each teardown is lent the folders that earlier ones removed. In an early teardown, making a name again (`mkdir`, an `open` that creates, `rename`) first carries out what was withheld there. Undoing the withholding altogether was rejected: a plugin with a thread would again lose its scratch folder in the middle of a job, which 0.3 kept. The lock file is [still open](early-teardown-sees-what-it-removed.md).
- **Cost:** Teardowns at the end are lent folders, not files, and those that take over 1 s overlap: see [first-teardown-spoils-the-rest](first-teardown-spoils-the-rest.md).
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_teardowns.py::test_an_early_teardown_really_removes_what_it_removes`
