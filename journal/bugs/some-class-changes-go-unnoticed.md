# A task's change to a library's private field in a class is lost with no error

Status: open

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A task changes a global object of a library and returns an instance, which reads the old value. Version 0.4
  carried the change. That is still so for a private number, flag or text that no property shows or that was unset, and for an
  object in a library's cached property. By the code, it is so too for data such as `__registry__` that no method of its class names.
- **Cause:** Libraries write to such fields when they are only read, as scikit-learn's vectorisers do to `_stop_words_id`.
- **Fix:** None for those: to count them would fail each class that only calls `predict`. These now raise `ClassChanged`:
  - A cached property that was assigned, deleted or edited. A task process watches `cached_property` compute, so it knows a cache from the rest.
  - A private scalar that was set and has a property, such as a `SparseArray`'s `fill_value`.
  - An attribute of an `Enum`'s member. Those now have versions too, so an earlier result can't undo the script's edit.
- **Cost:** What a cached property of a class's global computes is hashed once more. An `Enum` whose members fill a cache of their
  own, other than a cached property, needs `__task_local__`.
- **Test:** `tests/serialization/test_class_changes.py`: `test_an_open_bug`, "a cache counts once it is assigned" and
  "an enum's members are part of it"
