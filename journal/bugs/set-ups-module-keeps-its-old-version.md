# A module that set-up imported from the workers' disk keeps its old version after `restart`

Status: open

- **Found by:** the work on [one version of a module](../one-version-of-a-module.md)
- **Showed as:** After `client.run(pricing.load)`, an edit and a reload, tasks run the old code with no word. On Dask, `restart` gives the new one. No such answer is cached.
- **Cause:** Task processes inherit the module from their parent, and `restart` leaves set-up in place, as other clients share it.
- **Tried:** Replacing the process gives the same module again. Running the new source in its place would undo what set-up had put in its globals. Uploading the module does work.
- **Test:** `tests/recall/test_versions.py::test_restart_gives_the_new_version_of_a_module_that_set_up_imported`
