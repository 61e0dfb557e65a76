# A result that owns no file is pinned to its process, and shared by its tasks

Status: open

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** A class's `__del__` can reach `os.unlink`, though the result has no file. Tasks then see each other's changes to it, no task can take two from different workers, its worker can't retire, and losing it gives `ResultDiverged`. All of that worked in 0.3.
- **Cause:** `owns_files` in task/owners.py judges by the class alone. `_find_or_copy` in task/staying.py gives tasks the original, and the stub has a random mark and may not move, though it holds a whole copy.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_result_with_cleanup_is_pinned.py`
