# A second run keeps its slot for ever after its client has gone

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** A task takes a value from a queue, and its result is lost with its worker. The
  second run waits for another value. Neither `close` nor `restart` stops it, so its slot is never
  free again, and other clients' tasks wait. Earlier, the client's end stopped it.
- **Cause:** `Strays.is_deserted` is false for a task that has been made once, with no limit in time.
- **Fix:** Such a run is stopped after 10 s and ten times its task's usual time.
- **Cost:** A second run that is much slower than the first can still be stopped half way through a
  file.
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_clients_end_frees_the_slot_of_a_second_run`
