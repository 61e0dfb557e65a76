# A task beside its idle forks fails where it could be paged

Status: open

- **Found by:** an independent test of workers at their limits
- **Showed as:** A task holds 256 MB, starts a pool of two forks, and makes as much again on a worker of 320 MiB. It raises `TaskMemoryError`.
- **Cause:** Only the task's own process has a thread that pages it while it sleeps. An idle fork keeps the pages that it shared.
- **Fix:** None yet. The worker could signal each sleeping member when the window is full.
- **Test:** `tests/cluster/test_paging.py::test_a_task_is_paged_beside_its_idle_forks`
