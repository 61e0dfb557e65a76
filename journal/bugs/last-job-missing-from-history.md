# A job that finishes just before a crash can be missing from the history

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A job finishes in the last 0.1 s before the scheduler dies, and neither its client
  nor its workers return. The history lacks it, or it runs again.
- **Cause:** A success is told at once, and written with the next batch of facts.
- **Fix:** Not tried. Holding each job's last result until its record is on disk, as is done for
  failures, would add a sync to every round trip.
- **Cost:** none
- **Test:**
  `tests/core/test_messages.py::test_a_job_that_its_client_saw_finish_is_in_the_history_after_a_crash`
