# A result that owns no file is pinned to its process, and shared by its tasks

Status: fixed

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** A class's `__del__` can reach `os.unlink`, though the result has no file. Tasks then see each other's changes to it, no task can take two from different workers, its worker can't retire, and losing it gives `ResultDiverged`. All of that worked in 0.3.
- **Cause:** `owns_files` in task/owners.py judges by the class alone. `_find_or_copy` in task/staying.py gives tasks the original, and the stub has a random mark and may not move, though it holds a whole copy.
- **Fix:** The finalisers of such a result are tried in a fork, which has no open files and is ended before it can touch any (task/rehearsal.py). If they return, the result is an ordinary one. [An audit hook](../live-objects.md#finalisers) has since replaced the rehearsal.
- **Cost:** One fork for each result whose finaliser could delete files.
- **Test:** `tests/cluster/test_finalisers.py`
