# The rehearsal of a finaliser can fail its task, or write twice

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A result holds 300 MB in small objects, and its `__del__` drops them or calls `gc.collect()`. On a worker of 512 MiB its task fails with `TaskMemoryError`. A `__del__` that appends a row through native code, such as Arrow, appends it twice. Neither happened before every finaliser was rehearsed.
- **Cause:** `are_harmless` in task/rehearsal.py forks. Freeing objects there copies their pages, which is charged to the task. Only Python's own calls to open files are diverted.
- **Fix:** The rehearsal of every finaliser was undone. As before, only one whose code names a deletion is rehearsed. That reopens [finaliser-deletes-through-other-code](finaliser-deletes-through-other-code.md), which 0.3 had too. [An audit hook](../live-objects.md#finalisers) has since replaced the rehearsal.
- **Cost:** none
- **Test:** `tests/cluster/test_finalisers.py`
