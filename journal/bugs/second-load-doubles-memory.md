# A value that is loaded again needs twice its memory

Status: open

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** a script's class has a `__setstate__`, and a method that names a global instance
  with a dict of 3 million entries. A task that used the class failed with `TaskMemoryError` on a
  worker of 512 MiB. In version 0.3, 3.6 million fit.
- **Cause:** `classes.loaded` loads the value a second time. The first load's methods, with their
  globals, stay on the class until the second ends.
- **Fix:** Not tried. The second load needs the first one's methods, which may need their globals.
  Freeing those that no special method names would be a guess, which a call by `getattr` defeats. The
  second load was kept, as without it such values [are silently wrong](set-is-hashed-before-its-class.md).
- **Cost:** none
- **Test:** `tests/serialization/test_stored_objects.py::test_a_large_global_that_fits_once_is_loaded`
