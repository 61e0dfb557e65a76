# A plugin that was registered again was not set up

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** A nightly script billed with the prices that its plugin had read the night before.
- **Cause:** A worker named a plugin by its content, so it saw no change.
- **Fix:** The name includes the registration's version.
- **Cost:** Each registration repeats the set-up, unless the plugin is `idempotent`.
- **Test:** `tests/cluster/test_import_path.py::test_a_plugin_that_is_registered_again_is_set_up_again`
