# An object in its own set, or a class whose base requires a keyword, fails to load

Status: stated limit

- **Found by:** the fix of a related bug
- **Showed as:** `AttributeError` for an object that hashes by its fields and is in a set or dict key that
  it holds. `TypeError` for a script's `class Child(Base, name="a")` if `__init_subclass__` requires `name`.
- **Cause:** Pickle fills the set before it gives the object its fields. cloudpickle makes the class again
  without its keywords, which Python does not keep. Both fail with plain cloudpickle too.
- **Fix:** None: the task fails with the error that cloudpickle gives in any other process.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_what_cloudpickle_can_not_load_fails_by_name`
