# A needless second run replaced the last copy of a result

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The original of an unseeded result returned while it was being made again, and was
  handed over to the worker with the second run. That run stored its bytes over it, and both were
  thrown away.
- **Cause:** `Tasks.finish` stored a result whatever the worker held, and the scheduler had
  forgotten the run.
- **Fix:** A run whose key has a copy on record is given back, and stores nothing.
- **Cost:** none
- **Test:**
  `tests/cluster/test_absences.py::test_a_second_run_never_replaces_the_original_that_was_copied_to_its_worker`
