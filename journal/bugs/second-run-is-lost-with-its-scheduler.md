# A first run counts as finished after a second that was lost with its scheduler and worker

Status: fixed

- **Found by:** reading, while [its sibling](cleared-writer-returns-after-two-crashes.md) was fixed
- **Showed as:** a task finishes while its worker is out of touch, so it is sent to another. That
  worker dies with the scheduler, and the first brings its result to the next scheduler, which takes
  it. But the second run may have left the file half written, or cleared the folder again.
- **Cause:** nothing records that a task which was not known to have finished was sent again. `once`
  tasks are safe, as the journal says where they go.
- **Fix:** Runs' numbers can't help, since nobody is left to report the second run. But the journal
  already names each worker that was given up, before its tasks start elsewhere. A small or marked
  result that such a worker brings to a later scheduler, and whose finish is not on record, now counts as
  unfinished. A record for each task that is sent again was not needed.
- **Cost:** Such a task runs again even if no second run had begun.
- **Test:** `tests/core/test_unseen_runs.py::test_a_first_run_does_not_count_after_a_second_that_was_lost_with_its_scheduler`
