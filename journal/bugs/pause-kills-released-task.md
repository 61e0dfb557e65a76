# A worker's pause kills a running task whose future was dropped

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task is writing a file, and its future is dropped, so it should finish. Its
  worker is frozen for 6 s. When that returns the run is killed, with no `finally` blocks, and is
  not started again. The file stays half written.
- **Cause:** The task is forgotten once its worker is written off, and its stray with the lease.
  `Strays.found` takes a run that it does not know for a superseded one.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_pause_kills_released_task.py`
