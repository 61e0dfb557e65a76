# A task waited for a sick disk, though its input had been made again

Status: fixed

- **Found by:** the simulator, once a change to levelling had shifted its timing
- **Showed as:** A job's last task stood still for many seconds on a healthy worker.
- **Cause:** That worker had begun to fetch the stranded copy. The task came back to it after the input was made again, and waited for the same fetch.
- **Fix:** Such a task is recalled, and goes to the new copy.
- **Test:** `tests/scenarios/test_sick.py::test_the_last_tasks_do_not_wait_for_a_slow_disk_that_several_workers_share`
