# A job stored by 0.4 takes another team's named workers

Status: fixed

- **Found by:** upgrading with unfinished jobs, and starting only another team's workers at first.
- **Showed as:** The jobs ran there, and stayed when their own workers came. A task that needed a GPU
  waited for ever.
- **Cause:** 0.4 stored no environment, and an unknown one matched any.
- **Fix:** Names did not exist then, so it matches only workers without one. The job waits for those, and
  fails after `environment_timeout` with the way out. Unnamed teams still can't be told apart.
- **Test:**
  `tests/core/test_environments.py::test_stored_work_of_an_unknown_environment_never_takes_named_workers`
