# An exception that a task returns has its message twice

Status: fixed

- **Found by:** a lead from an independent test
- **Showed as:** A returned `Bad(1)` read "bad row bad row 1". One whose `__init__` takes other
  arguments than it passes on failed to load.
- **Cause:** Pickle calls the class with the exception's `args`. Only raised exceptions were checked.
- **Fix:** A class with its own `__init__`, and no say in its pickling, is rebuilt without calling it.
- **Cost:** None. Results that a release stored load as before.
- **Test:** `tests/serialization/test_stored_objects.py::test_a_returned_exception_is_not_made_again`
