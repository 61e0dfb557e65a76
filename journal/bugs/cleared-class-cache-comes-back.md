# A class's cache that the script cleared comes back

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** A task filled `Pricer.cache`. The script changed the rate and called
  `Pricer.cache.clear()`, and later prices were at the old rate.
- **Cause:** The script's own dict was still empty, so the call changed nothing that a digest could
  see.
- **Fix:** A script that clears the dict and one that does not leave the same class behind, and need different answers.
  [No change of a task's travels](../script-classes.md#one-way-only). A task that returns an instance
  after one fails with `ClassChanged`, unless the class has `__task_local__`, which undoes the change.
- **Cost:** A class with a cache, a counter or a flag needs that line if tasks return its instances.
- **Test:** `tests/serialization/test_class_changes.py`, "a cleared cache does not come back"
