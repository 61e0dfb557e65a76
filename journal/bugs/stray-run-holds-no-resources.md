# After a restart, two tasks use a resource that there is one of

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A running task has a worker's only `GPU`, and its future is dropped. After the
  scheduler restarts, another task that asks for the `GPU` starts beside it.
- **Cause:** The run comes back as a stray, which keeps its slot but is not booked in
  `Reservations`. By the code, the same goes for any stray, such as a cancelled run that unwinds.
- **Fix:** A worker's strays count against its resources until they end.
- **Cost:** None.
- **Test:** `tests/cluster/test_awaited_workers.py::test_a_released_task_keeps_its_resource_through_a_restart`
