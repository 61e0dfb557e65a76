# A library hangs its task if its constructor waits for a thread that sleeps

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** `ctypes.CDLL` never returned for a library whose constructor joins a thread that
  calls `usleep`. It loaded on 0.3.
- **Cause:** `NEXT` in `native/gate/gate.h` calls `dlsym` at a wrapper's first use, which waits for
  the lock that `dlopen` holds. Every wrapper in `waits.c` and `files.c` that has not yet been
  called can do so.
- **Fix:** Every wrapped function is looked up when the gate is loaded.
- **Cost:** About 45 lookups for each program that a task starts.
- **Test:** `tests/client/test_callbacks.py::test_a_library_loads_whose_constructor_waits_for_a_thread`
