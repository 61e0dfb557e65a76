# A failing spill disk fails a paged task that could move

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** `TaskMemoryError`, beside an idle worker with a sound disk.
- **Cause:** Every error of paging was put down to the task's size.
- **Fix:** `SIGBUS`, `EIO` and `EROFS` mark the disk as failing, and the task goes back for want of room.
- **Test:** `tests/core/test_paging.py::test_a_failing_disk_sends_a_paged_task_elsewhere`
