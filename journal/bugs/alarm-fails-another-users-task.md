# One task's alarm failed another user's task

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task armed `signal.alarm` and raised, and a later task got its TimeoutError.
- **Cause:** Timers lasted from task to task.
- **Fix:** They are cancelled after all user code. Handlers stay, as a module may set one only once.
- **Cost:** Three system calls a task.
- **Test:** `tests/cluster/test_isolation.py::test_a_tasks_timer_ends_with_it`
