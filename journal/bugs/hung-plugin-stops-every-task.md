# A plugin that hung stopped every task, and could not be withdrawn

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** No worker started a task, and `unregister_worker_plugin` hung too.
- **Cause:** All tasks waited for the base, and so did the check before a withdrawal.
- **Fix:** No task waits for a plugin whose registration has not returned. The scheduler alone decides a withdrawal, and the worker then replaces a base that is stuck.
- **Cost:** Tasks may run without a plugin until `register_plugin` has returned.
- **Test:** `tests/cluster/test_plugins.py::test_a_plugin_that_hangs_holds_up_no_task_and_can_be_withdrawn`
