# A worker that got SIGTERM never ended if its script scattered, or needed another stopping worker

Status: fixed

- **Found by:** sending SIGTERM to every worker of a real cluster, and then having a script make each kind of call
- **Showed as:** `scatter` and `replicate` never returned. Nor did two scripts that each needed a resource of the other's worker. The workers waited for the scripts, and their replacements for the workers.
- **Cause:** Both calls wait for a staying worker. A stopping worker ran only its own script's tasks.
- **Fix:** Such a script's calls return if no worker stays, and stopping workers run each other's tasks where they must. See [the notice](../using-the-notice.md).
- **Test:** `tests/core/test_retiring.py::test_stopping_workers_run_the_children_that_need_each_other`, and `test_a_task_on_the_last_worker_to_be_stopped_can_scatter`
