# A fault that names no request or job can stop every start

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** By reading: if the scheduler's own code raises on something other than a request or
  a job, such as a worker's greeting, it meets that again after each restart. With standbys, each
  must also fail twice before it refuses a culprit. No such fault is known.
- **Cause:** The culprit is read from the traceback, and noted in each scheduler's own folder.
- **Fix:** In part: a result, group or job in the traceback now names its job, as a task did.
  Turning away a worker, and sharing the notes, were not tried.
- **Cost:** none
- **Test:** `tests/core/test_messages.py::test_a_fault_on_a_workers_message_has_a_culprit`
