# A task was paged on a small worker, beside a large one that had just joined

Status: fixed

- **Found by:** an independent test of restarts for memory
- **Showed as:** A job of tasks that need 500 MiB is submitted straight after `wait_for_workers`, to workers of 256 and 1,200 MiB. In three of five runs one task was paged on the small one, and the job took up to 30 s in place of 8.
- **Cause:** A task is told the most room that any worker has. That was surveyed only on a tick, so it left out a worker that had joined since.
- **Fix:** A worker counts as it joins.
- **Test:** `tests/core/test_paging.py::test_a_worker_that_has_just_joined_counts_as_larger`
