# `da.random.default_rng().choice` was refused when Dask copied its task

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `LimitExceeded`, "drew the same random numbers", though the user shared nothing.
- **Cause:** The guard took Dask's copy of a task for another task.
- **Fix:** The generators that `dask.array.random` puts in its own tasks are not guarded.
- **Cost:** None.
- **Test:** `tests/cluster/test_draws.py::test_dask_may_copy_the_task_of_a_random_choice`
