# A fault that names no request or job can stop every start

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** By reading: if the scheduler's own code raises on something other than a request or
  a job, such as a worker's greeting, it meets that again after each restart. With standbys, each
  must also fail twice before it refuses a culprit. No such fault is known.
- **Cause:** The culprit is read from the traceback, and noted in each scheduler's own folder.
- **Fix:** A worker or its greeting in the traceback now names that worker's process, if no request
  or job is in hand. After two failures it is put off, keeps its results, and is let in once it has
  been restarted. A result, group or job names its job, as a task does. Each scheduler still keeps
  its own notes, so each that leads fails twice, and then they all refuse it. A fault with none of
  these in hand leaves nothing to refuse.
- **Cost:** none
- **Test:** `tests/core/test_messages.py::test_a_fault_on_a_workers_message_has_a_culprit`
