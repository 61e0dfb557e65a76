# A run on a returned worker could not be cancelled

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After a freeze of 7 s and a `cancel`, the first run went on for ever.
- **Cause:** A run left the record when its task moved on.
- **Fix:** As for [returned-worker-swallows-tasks](returned-worker-swallows-tasks.md). A
  cancellation, or its client's end, stops such a run too.
- **Cost:** none
- **Test:** `tests/core/test_strays.py::test_a_stray_is_stopped_when_its_task_is_cancelled`
