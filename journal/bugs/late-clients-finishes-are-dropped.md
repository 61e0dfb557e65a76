# A task that finished before it was stored runs again if its client is late

Status: fixed

- **Found by:** the fix of [a related bug](unrecorded-finishes-run-again.md), in a test of the state machine
- **Showed as:** A task ran before its submission was on disk, and the scheduler died. Its client came back only after the next one's recovery, and sent the task again. It ran twice. No client had heard of its first end.
- **Cause:** Reports of tasks that the scheduler does not know are dropped when recovery ends.
- **Fix:** No task starts before its batch is on disk, so a scheduler knows every task that a worker can report. Keeping unknown reports would have needed rules of its own for their copies, their errors, runs that were still going, and sessions that were not on record either.
- **Cost:** One more sync of the state disk between a submission and its first task. One task's round trip went from 14 to 17 ms to 25 to 27 ms, on a busy machine whose syncs are slow (two runs of each, medians of 300). The time for 10,000 `submit` calls or a `map` of 50,000 did not change. While the disk hangs, a new task waits at once, and not only after 10 s.
- **Test:** `tests/core/test_on_record.py::test_a_task_that_the_journal_lost_runs_once_however_late_its_client_is`
