# Two writes of many files to the top of a bucket stop the scheduler

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** With 6,000 files each, the scheduler answered nobody for 12 s. With 10,000,
  workers lost it repeatedly, and the second write had not begun after 200 s.
- **Cause:** Paths with fewer than two slashes never give way to their folders, so each file is a
  target. `_overlap` compares every pair in one step.
- **Fix:** Files give way to their bucket too, and targets are compared through sets of their
  folders.
- **Test:**
  `tests/libraries/test_unusual_writes.py::test_many_files_at_the_top_of_a_bucket_are_few_targets`
