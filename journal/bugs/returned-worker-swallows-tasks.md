# Tasks queued behind a run that the scheduler had forgotten

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A worker came back with a long task that had been started elsewhere. It counted as
  idle, so other users' tasks waited behind that run.
- **Cause:** A run left the record when its task moved on.
- **Fix:** Every run is on record until its worker reports its end. A superseded one is killed, and
  any other that lasts takes a slot.
- **Cost:** none
- **Test:** `tests/core/test_strays.py::test_a_stray_keeps_its_slot`
