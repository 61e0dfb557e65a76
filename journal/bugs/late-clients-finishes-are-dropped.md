# A task that finished before it was stored runs again if its client is late

Status: open

- **Found by:** the fix of [a related bug](unrecorded-finishes-run-again.md), in a test of the state machine
- **Showed as:** A task ran before its submission was on disk, and the scheduler died. Its client came back only after the next one's recovery, and sent the task again. It ran twice. No client had heard of its first end.
- **Cause:** Reports of tasks that the scheduler does not know are dropped when recovery ends.
- **Fix:** None yet. They could be journalled, and kept for as long as their session may return.
- **Way round:** A `once` task is not sent until it is on record.
- **Test:** `tests/core/test_on_record.py::test_a_finish_is_kept_for_a_client_that_is_late_to_resend_its_task`
