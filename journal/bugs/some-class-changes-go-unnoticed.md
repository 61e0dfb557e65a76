# Some changes that a task makes to a class are lost with no error

Status: open

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A task returns an instance, which reads the old value, after the task has assigned:
  - a cached property of a global object, or the `fill_value` of a global `SparseArray`, which version 0.5 carried;
  - an attribute of an `Enum`'s member, which 0.5 lost too.

  By the code, the same holds for a library's private scalars, and for data such as `__registry__` that no method of its
  own class names.
- **Cause:** `glances._without_caches` can't tell an assigned property from a computed one. A member's digest is of its name.
- **Fix:** Not yet. To count them all would fail each class that only fills a cache. Next: make `enums._extras`, less
  its cached properties, a part of the class.
- **Cost:** none
- **Test:** `tests/serialization/test_class_changes.py`, `test_an_open_bug`
