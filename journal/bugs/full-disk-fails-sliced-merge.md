# A full spill disk fails a skewed merge, though another worker has room

Status: open

- **Found by:** an independent test of the core under faults
- **Showed as:** One of two workers has a full spill disk. In 3 of 6 tries a skewed merge failed
  with `OSError: No space left on device`, instead of going to the other worker.
- **Cause:** A sliced merge keeps its parts in files in the spill folder. An error in making them is
  reported as the task's own exception, and not as the worker's lack of room.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_full_disk_fails_sliced_merge.py::test_a_skewed_merge_waits_for_a_worker_with_room_on_its_disk`
