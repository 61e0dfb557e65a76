# Cancelling did not stop the inner tasks of a job that had failed

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** They ran on in their slots for ever.
- **Cause:** Inner tasks were stopped only if the job's outcome was "cancelled", and "failed" never
  changes.
- **Fix:** A cancelled task calls off those of its graph's inner tasks that it leaves unneeded, and
  they call off theirs. A job's outcome decides nothing.
- **Cost:** None.
- **Test:**
  `tests/client/test_cancelling.py::test_cancelling_stops_the_inner_tasks_of_a_job_that_has_failed`
