# A machine whose packets to the bucket were dropped kept its tasks for minutes

Status: fixed

- **Found by:** reading the fix for a refused connection
- **Showed as:** A task moved only once its library had given up, after every timeout and retry. The machine then took the next.
- **Cause:** Nothing saw a connection that got no answer.
- **Fix:** The worker finds it in the kernel's table, and the task starts again elsewhere if that repeats nothing. If it succeeds there, two further such tasks have the machine suspended.
- **Test:** `tests/objects/test_lost_route.py::test_a_task_whose_packets_are_dropped_does_not_wait_for_its_timeout`
