# A paged task that may run only once was stopped for one that could have been paged

Status: fixed

- **Found by:** `tests/cluster/test_strays.py::test_of_two_tasks_that_fit_only_one_at_a_time`, once, on starved cores. It was never released
- **Showed as:** `KilledWorker: was stopped, because it did not fit beside the tasks that were running with it`.
- **Cause:** Two such tasks waited for memory, and one was paged. If it asked for more before it had paged out, it was chosen again, and so was stopped. The core shows that. The real failure was not repeated.
- **Fix:** Another waiting task that can't start again is paged first.
- **Test:** `tests/core/test_paging.py::test_a_paged_task_is_not_stopped_for_one_that_could_be_paged_too`
