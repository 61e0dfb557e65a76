# Work that needs a copy which can't be read fails after five minutes

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A connected worker has the only copy of a result that can't be made again, and its
  port is blocked or its disk fails its reads. After five minutes, tasks that need it get `DataLost`
  or `ResultDiverged`. The copy is kept, and can be used once it is readable.
- **Cause:** `HOPELESS_SECONDS` ends the wait, in `core/scheduler/reachability.py` and
  `absences.py`.
- **Fix:** Not tried yet. A bad sector never recovers, so `status` would have to name the wait, and
  an operator be able to end it for a connected worker.
- **Cost:** None.
- **Test:**
  `tests/core/test_generations.py::test_a_reader_waits_for_as_long_as_the_only_copy_is_there`
