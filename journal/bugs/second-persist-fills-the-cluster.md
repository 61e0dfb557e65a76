# Persisting a persisted collection stores all of it again

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** `x.persist().persist()` doubles the room that an array, frame or bag takes, and a
  third call triples it. 240 MB on a worker with a cap of 256 MiB and a spill limit of 200 MiB then
  fails with `ClusterFull`. 0.3 copied nothing and finished.
- **Cause:** Each `persist` gives new keys, so every output is another name for a future and gets a
  task that copies it, as [cancel-destroys-the-input](cancel-destroys-the-input.md) says.
- **Fix:** The first other name for a future shares its result, and cancelling that name only
  releases it. Only repeats are copied.
- **Cost:** Cancelling such a name does not cancel the tasks that take it.
- **Test:**
  `tests/client/test_second_persist.py::test_persisting_a_persisted_array_takes_no_more_room`
