# Some harmless uses of a class raise `ClassChanged`

Status: open

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** These were right in version 0.5, and now need `__task_local__` if the task returns an instance:
  - a class whose first base is a `Protocol`, and whose `__init__` is another base's;
  - a method that calls `seed` and then `random`, both imported from `random`;
  - `max()` of a global sparse matrix whose indices are not sorted;
  - a helper under `toolz.memoize`, and a missing key of a global `defaultdict`.
- **Cause:** Python or the library does write to the class or the global, though the script has no assignment.
- **Fix:** Not yet. To ignore the copied `__init__` could leave it with old globals. Next: leave out of a task's digest the
  generators that `task/draws.py` watches.
- **Cost:** none
- **Test:** `tests/serialization/test_class_changes.py`, `test_an_open_bug`
