# Tasks that finish while the state disk is full silently run again

Status: open

- **Found by:** the record checker, as what [an earlier fix](told-work-reruns-after-a-full-disk.md) left
- **Showed as:** A job of 9 tasks was fired and forgotten, and finished while the state disk refused writes. Another job then ran thousands of small tasks, and the scheduler was restarted. All 9 ran again, with no worker lost and no error.
- **Cause:** A worker repeats only its last 1,024 finishes to a new scheduler, whether or not the earlier ones were stored. The scheduler goes on sending tasks while its disk fails.
- **Fix:** None yet. A worker could keep each finish until it hears that it is stored, and start no task while it has no room for more. That has not been tried.
- **Way round:** Make room on the disk before you restart the scheduler. A `once` task is not sent until that is on record.
- **Test:** `tests/core/test_forgotten_finishes.py::test_a_task_that_finished_while_the_disk_was_full_does_not_run_again`
