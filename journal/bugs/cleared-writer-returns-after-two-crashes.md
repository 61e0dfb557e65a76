# After two crashes of the scheduler, a writer whose file was cleared away counts as finished

Status: open

- **Found by:** `python -m simulator --effects`, in 2 of 12,000 seeds of its harshest weathers
- **Showed as:** a task clears a folder and others fill it. The scheduler crashes before it has
  journalled the clearing, whose worker is lost too. So the clearing runs again, and its writers are
  to follow. The scheduler crashes again before they have. The job then finishes, with files missing.
- **Cause:** a worker offers its latest results to every new scheduler. The second had refused the
  writers' results, but nothing records that, and the clearing returns the same value each time. So
  the third takes them. The same list can finish a task whose second run was killed half way, if
  the scheduler crashes with that run's worker.
- **Fix:** None yet. Tasks that are declared to write are safe from the first case, since what
  follows them waits for the journal. A worker could forget the results that it has offered once
  that scheduler has judged them. A worker that missed that scheduler needs more: the journal must
  say that the clearing was sent again.
- **Cost:** none
- **Test:** `tests/core/test_unseen_runs.py::test_a_writer_that_was_cleared_away_runs_again_after_a_second_restart`
