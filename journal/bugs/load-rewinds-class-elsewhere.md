# A script's class can still have old data or globals

Status: open

- **Found by:** an independent test of the clients, and the fix of a related bug
- **Showed as:** A task that names no class, and takes an earlier result, sees the class's data as it was
  when that result was submitted. A task that fetches an instance with its own client has its changes to
  the class undone. In the client, data that a task changed replaces later changes, and methods are left
  with copies of their globals if a task changed one or a result shares an object with one. A result
  holds a copy of an object in a registry that the client has changed since, if a set, a dict's keys or
  another entry holds that object, or one of the objects that they share has changed.
- **Cause:** A class that goes by value is a copy in each pickle, and each load sets the one class again.
- **Fix:** The client's [data](result-rewinds-its-class.md) and [methods](result-cuts-methods-off-from-globals.md)
  are kept when no task changed them. Freezing a class at its first load broke scripts that set an attribute
  between two submits. Keeping a task process's changes would let one task's changes reach another.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_what_is_still_wrong`
