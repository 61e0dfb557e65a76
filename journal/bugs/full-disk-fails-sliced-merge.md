# A full spill disk failed a sliced merge

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** The job raised `OSError`, though another worker had room.
- **Cause:** An error in the merge's own files was reported as the task's.
- **Fix:** It counts as the worker's lack of room, so the task goes to another, or waits for
  `full_timeout`.
- **Cost:** None.
- **Test:**
  `tests/cluster/test_sick_disks.py::test_a_skewed_merge_waits_for_a_worker_with_room_on_its_disk`
