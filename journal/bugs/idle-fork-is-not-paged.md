# A task beside its idle forks fails where it could be paged

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** A task holds 256 MB, starts a pool of two forks, and makes as much again on a worker of 320 MiB. It raises `TaskMemoryError`.
- **Cause:** Only the task's own process has a thread that pages it while it sleeps, so an idle fork kept the pages that it shared. Once it did page, its parent stayed charged for them, and the guard took the faults of a page-out for growth.
- **Fix:** While the window is full, the worker sends each large child a tick. A parent pays for no more than its forks count on, and a survey waits for the report that follows a page-out. A child that waits in `sleep`, `poll` or `select` takes its tick only afterwards, so that the wait is not cut short.
- **Test:** `tests/cluster/test_paging.py::test_a_task_is_paged_beside_its_idle_forks`
