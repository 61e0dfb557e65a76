# On Python 3.14, a script's annotated class came back with copies of its globals

Status: fixed

- **Found by:** running the tests on Python 3.14
- **Showed as:** After a task had returned an instance of a dataclass, its methods appended to a copy of the script's list. There was no error.
- **Cause:** Python 3.14 keeps annotations in a function of the class, which cloudpickle leaves out. So every task seemed to have changed the methods, and the script took their copies.
- **Fix:** That function does not count as a method.
- **Test:** "methods go on using the script's globals" in `tests/serialization/test_script_classes.py`, on Python 3.14
