# A value that is loaded again needs twice its memory

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** a script's class has a `__setstate__`, and a method that names a global instance
  with a dict of 3 million entries. A task that used the class failed with `TaskMemoryError` on a
  worker of 512 MiB. In version 0.3, 3.6 million fit.
- **Cause:** `classes.loaded` loads the value a second time. The first load's methods, with their
  globals, stay on the class until the second ends.
- **Fix:** Before the second load, the methods that no special method names are taken away, with the
  globals that only they use (`serialization/second_loads.py`). A stand-in notes if one is wanted
  after all, as by `getattr`, and both loads are then made again with nothing taken away.
- **Cost:** A garbage collection in such a load. Data that a special method does use, other than
  `__init__` or `__call__`, is still held twice.
- **Test:** `tests/serialization/test_stored_objects.py::test_a_large_global_that_fits_once_is_loaded`
