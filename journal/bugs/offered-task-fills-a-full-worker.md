# A task with side effects fails on a full worker, though another has room

Status: fixed

- **Found by:** a script for an [earlier bug](full-worker-repeats-a-task.md), run on busy cores
- **Showed as:** Thirty tasks each added a row and returned 30 MiB. On a worker of 256 MiB that could spill only 16 MiB, the sixth failed with `ClusterFull`, in 11 runs of 34.
- **Cause:** Such a task can't move once it has written, so `Admission` starts it only beside the memory that it needs to finish. But if it was on offer on the board, a process took it with no such check.
- **Fix:** While the spill disk has no room for what a task is expected to need, it is not offered, unless it may start again. None of 34 runs then failed.
- **Cost:** On such a worker, those tasks wait for a turn of its loop.
- **Test:** `tests/core/test_board.py::test_a_task_that_could_not_move_later_is_dealt_if_the_disk_has_no_room`
