# A restarted script skips its writers if it clears by a link, or in a cache

Status: fixed

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** A script pointed a link at a fresh folder, or emptied a folder in `/dev/shm`. The next run did so again, took the writers over, and exited with 0. So did one that cleared a table with `select clear()`. One that staged its input under a new name got the answer for the old file.
- **Cause:** Tasks report resolved paths, which a link's removal does not reach. Removals in caches are not announced. A `SELECT` counts as a read, and a new file as harmless.
- **Fix:** A change to a link reaches all that it leads to. Writes in `/dev/shm`, and removals in any cache, are judged. PostgreSQL is asked which functions may write. Removing an input that an earlier run wrote ends the resuming.
- **Test:** `tests/recall/test_mixed_runs.py::test_a_link_that_points_to_a_fresh_folder`, `tests/recall/test_mixed_runs.py::test_a_file_in_shared_memory`, `tests/recall/test_clearing.py`
