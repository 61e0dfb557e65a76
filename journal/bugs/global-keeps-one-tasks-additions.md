# A script's global keeps only one task's additions

Status: fixed

- **Found by:** an independent review of the promises
- **Showed as:** Four tasks appended to a global list, and the script's list ended with two rows of
  eight.
- **Cause:** The latest task's copy replaced the others.
- **Fix:** `n = 3` and `n += 2` leave the same behind, so no merging of copies can give the total.
  [No change of a task's travels](../script-classes.md#one-way-only). A task that returns an instance
  after one fails with `ClassChanged`, unless the class has `__task_local__`, which undoes the change.
- **Cost:** A class with a cache, a counter or a flag needs that line if tasks return its instances.
- **Test:** `tests/serialization/test_class_changes.py`, "a change fails its task by name"
