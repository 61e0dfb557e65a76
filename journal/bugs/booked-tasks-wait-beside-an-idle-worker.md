# Tasks with a resource wait for a long task's end, while another worker is idle

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** Two workers had the same resource, and long tasks filled one. Of 40 short tasks that asked for the resource, 1 to 4 were sent there, and waited until the long ones ended. Short tasks with no resource all ran on the other worker.
- **Cause:** `Reservations._takes` books a worker that has no free slot, and a booked task is never moved.
- **Fix:** Once a second, a booked task that is queued behind long ones is recalled for each idle worker where it would end sooner.
- **Test:** `tests/core/test_wide_and_redone_work.py::test_tasks_with_a_resource_do_not_wait_for_a_long_task_while_a_worker_is_idle`
