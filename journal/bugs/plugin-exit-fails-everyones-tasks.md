# A plugin that exited failed every user's tasks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `register_plugin` answered OK, and then every task failed with KilledWorker.
- **Cause:** SystemExit ended the base, and then each task process ran the plugin too.
- **Fix:** Any exception is a plugin's error, and one that ends the base twice is never run again there. `register_plugin` raises and withdraws it. If it fails only on a later worker, its owner's tasks there try it again, and fail if it does.
- **Cost:** A plugin whose registration fails no longer stays registered.
- **Test:** `tests/cluster/test_plugins.py::test_a_plugin_that_exits_is_reported_and_withdrawn`
