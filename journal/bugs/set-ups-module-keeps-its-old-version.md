# A module that set-up imported from the workers' disk keeps its old version after `restart`

Status: fixed

- **Found by:** the work on [one version of a module](../one-version-of-a-module.md)
- **Showed as:** After `client.run(pricing.load)`, an edit and a reload, tasks run the old code with no word. On Dask, `restart` gives the new one. No such answer is cached.
- **Cause:** Task processes inherit the module from their parent, and `restart` leaves set-up in place, as other clients share it.
- **Fix:** The [edition](../a-job-carries-its-modules.md) names the client's latest `restart`. If an inherited module has been edited, that client's task processes import set-up's modules afresh, and its next `run` does so in their parent. With a plugin or a preload, which may have kept something there, the task fails and says so.
- **Test:** `tests/recall/test_versions.py::test_restart_gives_the_new_version_of_a_module_that_set_up_imported`, and the tests of `restart` in `tests/recall/test_editions.py`
