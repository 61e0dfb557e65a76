# A plugin loses its rows if their list has "cache" in its name

Status: fixed

- **Found by:** a review of the source
- **Showed as:** 0 of 40 rows were saved from a list called `write_cache`, with no error. Called `rows`, it raised.
- **Cause:** A plugin that used `local_directory` was set up once, and the search for what tasks had added to it skipped such names.
- **Fix:** [No name or bytecode decides](../set-up-scopes.md). A task process that may have changed a plugin runs its teardown.
- **Test:** `tests/cluster/test_ordinary_plugins.py::test_each_process_spools_in_its_own_folder_and_saves_under_its_own_name`
