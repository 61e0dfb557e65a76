# A restart recorded a failure that no client had been told of

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A user dropped an unfinished output and its input. After a restart the job's record
  turned from "cancelled" to "failed: an input has been released".
- **Cause:** The journal brings back all the tasks of a batch that is still alive. Forgotten ones
  whose inputs had gone failed, and their equally forgotten users inherited that and reported it.
- **Fix:** After a restart a failure spreads only towards results that are held.
- **Cost:** none
- **Test:**
  `tests/core/test_recovery.py::test_a_restart_fails_no_job_for_the_tasks_that_it_had_forgotten`
