# A script's class can still have old data or globals

Status: fixed

- **Found by:** an independent test of the clients, and the fix of a related bug
- **Showed as:** A task that names no class, and takes an earlier result, sees the class's data as it was
  when that result was submitted. A task that fetches an instance with its own client has its changes to
  the class undone. In the client, data that a task changed replaces later changes, and methods are left
  with copies of their globals if a task changed one or a result shares an object with one. A result
  holds a copy of an object in a registry that the client has changed since, if a set, a dict's keys or
  another entry holds that object, or one of the objects that they share has changed.
- **Cause:** A class that goes by value is a copy in each pickle, and each load sets the one class again.
- **Fix:** Each part of a class [has a version](../script-classes.md), and no load replaces one by an earlier one. The identity of a copy is a stated limit.
- **Cost:** About 0.3 ms for each submit on a future that may hold such a class, and for each such result that is fetched.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
