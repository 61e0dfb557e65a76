# A script's children outlive a worker that is killed with its guard

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** They go on, and can overlap the script's next run.
- **Cause:** The script has a parent-death signal, but only the guard ends its children.
- **Fix:** The kernel ends them (`runtime/worker/ties`): a pipe whose end closes sends SIGKILL to its owner. A driver ties its script's group to itself from the start. Once a second, the worker ties the other groups and programs of every running task.
- **Cost:** Two descriptors for each tie, of which a worker has up to 128. A program that is outside its script's group and under a second old is still left to the guard, and to its own look at the lease. [What is left](young-program-outlives-its-worker.md) is open.
- **Test:** `tests/cluster/test_process_state.py`, `tests/cluster/test_ties.py`
