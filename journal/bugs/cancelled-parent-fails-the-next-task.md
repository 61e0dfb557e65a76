# Beside a tied plugin, a cancelled parent makes the next task fail

Status: fixed

- **Found by:** a test of nested tasks
- **Showed as:** A task was cancelled as it waited for its child. The next task failed with `ClusterFull` after 17 s.
- **Cause:** A cancelled task in a tied plugin's process is left up to 60 s to finish, which spares the plugin's rows. Meanwhile the worker refused other tasks, as if it might be waiting for them.
- **Fix:** They stay in the queue, since that wait has an end. Only deeper tasks, which may be its children, are still refused.
- **Cost:** Such a task may wait for 60 s.
- **Test:** `tests/cluster/test_late_guests.py::test_a_task_waits_for_the_process_of_a_cancelled_parent`
