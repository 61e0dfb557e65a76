# Once a result is fetched, its class's methods no longer see the script's globals

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A script fetches an instance of its own class, and then changes a global that a method
  reads. The method goes on using the old value, in the client and in later tasks.
- **Cause:** Each load replaces the class's methods with copies, which have globals of their own.
- **Fix:** The class's stamp has a digest of its methods and all that they name. If they come back as they
  left, the originals stay (`serialization/class_data.py`). The copies are still set if a task changed what
  they name, or if the result shares an object with them, as scripts that work depend on both.
- **Cost:** The client walks a result that has instances of a script's class. A million small dataclasses
  took 6.1 s to load, against 1.8 s in 0.3, in one run on a busy machine.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
