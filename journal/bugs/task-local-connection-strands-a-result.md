# A task-local class's connection keeps its instances from being fetched

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A class with `__task_local__` opened a database on first use, and `result()` raised `PicklingError`.
- **Cause:** A task's changes were undone only after the result had been pickled with them.
- **Fix:** They are undone after a failed pickle too, which is then tried again.
- **Cost:** A result that can't be pickled anyway is tried once more for each such class, and stays without its changes.
- **Test:** `tests/serialization/test_class_changes.py`, "a task-local change need not pickle"
