# Killing a worker's idle processes can fail the next task

Status: fixed

- **Found by:** `tests/cluster/test_live.py::test_tasks_go_on_when_parents_are_killed`, on a machine with four times as much work as cores
- **Showed as:** `KilledWorker: ended its process 3 times, last with signal 9`, for a task that had never begun.
- **Cause:** The worker had yet to hear that they had died. It gave the task to one after another, and counted each death against it.
- **Fix:** The gate's page shows whether a killed process had taken its task up. If not, that is no crash of the task's.
- **Test:** `tests/core/test_admission.py::test_a_task_is_blamed_only_for_killed_processes_that_had_begun_it`
