# Fetching an instance of a script's class rewinds the class's data

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A counter, a registry or a setting in a script's class went back to what it had been
  at an earlier submit, as soon as a result with one of its instances was fetched.
- **Cause:** cloudpickle keeps one class for all the pickles of it, and each load sets every attribute.
  Each load also made a spare empty class, which a base's `__init_subclass__` then registered.
- **Fix:** A class leaves the client with a digest of each data attribute, which tasks pass on. An
  attribute that comes back as it left no longer replaces one that has changed in the client. One that a
  task changed still does, and so does one that is alike on both sides, so that constants can be
  compared by identity. No spare class is made. Freezing a class at its first load was tried earlier,
  and broke those cases. [Some rewinding is left](load-rewinds-class-elsewhere.md).
- **Cost:** The client walks a class's data each time that it sends or loads the class.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
