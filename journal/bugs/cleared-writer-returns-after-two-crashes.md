# After two crashes of the scheduler, a writer whose file was cleared away counts as finished

Status: fixed

- **Found by:** `python -m simulator --effects`, in 2 of 12,000 seeds of its harshest weathers
- **Showed as:** a task clears a folder and others fill it. The scheduler crashes before it has
  journalled the clearing, whose worker is lost too. So the clearing runs again, and its writers are
  to follow. The scheduler crashes again before they have. The job then finishes, with files missing.
- **Cause:** a worker offers its latest results to every new scheduler. The second had refused the
  writers' results, but nothing recorded that, and the clearing returns the same value each time. So
  the third took them.
- **Fix:** a run out of the scheduler's sight counts only if its number is above those of the small
  or marked results that it follows (`scheduler/again/precedence.py`). Those numbers come from workers'
  reports, and from the journal for tasks that an earlier scheduler had too. A journalled refusal
  would not do: in seed 27,250 the second scheduler died before its first write of the job. Nor
  would having workers forget, as one may miss that scheduler.
  [A second run that leaves no trace](second-run-is-lost-with-its-scheduler.md) is still open.
- **Cost:** one more fact for each small or marked result of a batch that has outlived a scheduler
- **Test:** `tests/core/test_unseen_runs.py::test_a_writer_that_was_cleared_away_runs_again_after_a_second_restart`
