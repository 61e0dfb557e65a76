# A task's change to a library's private field in a class is lost with no error

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A task changes a global object of a library and returns an instance, which reads the old value. Version 0.4
  carried the change. It was so for a private number, flag or text, a cached property or an object in one, an attribute of an
  `Enum`'s member, and data with a name such as `__registry__`.
- **Cause:** Libraries write to some such fields when they are only read, as scikit-learn's vectorisers do to `_stop_words_id`.
  So none of them counted.
- **Fix:** All count, and raise `ClassChanged`, but for a short list of fields that known libraries set as they are read.
  A task process watches `cached_property` compute, so it knows a cache from an assignment or an edit. An `Enum`'s members have
  versions too, so an earlier result can't undo the script's edit.
- **Cost:** What a cached property of a class's global computes is hashed once more. A class whose global is a library's object
  that keeps a cache in some other field needs `__task_local__`. Of 141 uses of libraries' objects, private fields added one such
  case: reading the text of an `httpx.Response`.
- **Test:** `tests/serialization/test_class_changes.py`: "a library's private fields and cached objects count", "a cache counts once
  it is assigned", "an enum's members are part of it" and "data may have a name like a special method's"
