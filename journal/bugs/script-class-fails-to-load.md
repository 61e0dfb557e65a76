# Some kinds of class in a script can't be sent or loaded

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Errors from a class with a `cached_property`, a subclass of a pybind11 class, an abstract
  class's subclass whose methods name one of its instances, and a class with `__slots__` whose instance
  had been through a task or had a private slot.
- **Cause:** In turn: the property holds a lock in Python 3.11; pybind11's metaclass has no name to import;
  the class was still abstract when its instance was built; and cloudpickle makes the class without its
  slots, so instances gained a `__dict__` that the script's class lacks.
- **Fix:** `serialization/classes.py` stores the property without its lock, finds the metaclass from the
  bases, lets an unfinished class have instances, and makes the class with its slots.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
