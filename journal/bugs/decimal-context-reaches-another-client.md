# A task's decimal context reaches another client's tasks

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After one client's task lowered the precision, another's total was 1.016E+5 for 101654.98.
- **Cause:** Clients with the same uploads and variables share task processes, which keep what tasks have set.
- **Fix:** A process says when a task has changed its decimal context. That client then has processes of its own on that worker. A reset after each task would undo what a module sets as it is imported.
- **Cost:** A few microseconds a task. Such a client's other processes are replaced once.
- **Test:** `tests/cluster/test_endings.py::test_a_tasks_decimal_precision_does_not_reach_another_client`
