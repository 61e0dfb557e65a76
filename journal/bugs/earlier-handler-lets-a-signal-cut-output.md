# An earlier task's signal handler let SIGTERM cut a later task's output

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** A task committed 10 of a program's 40 lines, and succeeded.
- **Cause:** `signal.signal` replaced the gate's handler for good, even when it put the former one back.
- **Fix:** Setting the stand-in sets the gate's handler too, and a task's own handler ends with the task.
- **Cost:** A handler that a module sets on import lasts only for that task.
- **Test:** `tests/cluster/test_endings.py::test_a_tasks_signal_handler_leaves_the_next_task_protected`
