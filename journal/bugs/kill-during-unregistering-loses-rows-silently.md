# A worker that is killed while a plugin is unregistered loses its rows silently

Status: fixed

- **Found by:** a check of the promises under load
- **Showed as:** 36 of 40 rows were missing after every process was killed, and
  `unregister_worker_plugin` raised nothing. The first guess was that a recovering scheduler hid the
  loss. But the four rows were one process's, so the teardowns had already begun.
- **Cause:** The scheduler forgot what a connected worker owed as soon as the plugin was withdrawn.
- **Fix:** Rows stay at stake until the worker says that no task process owes that teardown.
- **Cost:** one more message from each worker
- **Test:** `tests/cluster/test_teardowns.py::test_the_owner_hears_of_a_worker_that_is_killed_as_a_plugin_is_unregistered`
