# Another user's task destroyed a result that stayed in its process

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task that passed the cap was put in that process, which was then killed. The owner got ResultDiverged.
- **Cause:** Any idle process took any task.
- **Fix:** A process that keeps results takes only their owner's tasks, and those that take the results.
- **Cost:** A worker may have one more process for each user with such results.
- **Test:** `tests/cluster/test_isolation.py::test_another_users_task_does_not_destroy_a_result_that_stays`
