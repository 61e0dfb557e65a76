# An early teardown still finds what it has removed

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin leaves a thread or a connection, so it is torn down with each task process that is replaced. If that teardown removes a folder and then moves another there with `shutil.move`, the new one ends up inside the old. A lock file that its own set-up made stays, so later repeats find it taken, and tasks run without the plugin's thread. 0.3 ran no teardown then.
- **Cause:** Such a teardown's removals wait for the base's. Only `mkdir`, an `open` that creates and `rename` carry one out sooner; `stat`, links and other programs see the old file.
- **Fix:** Removals are no longer withheld: see [one rule](../set-up-scopes.md).
- **Cost:** none
- **Test:** `tests/cluster/test_teardowns.py::test_an_early_teardown_really_removes_what_it_removes`
