# A failing spill disk fails tasks that another worker could page

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** One of two workers had a spill disk that gave `EIO`. The first task that needed paging there moved. Four of the other five failed with `TaskMemoryError`, which blamed the cap and named no disk. With a nearly full disk the first fails too, and `retries` does not help.
- **Cause:** `Disk.room` is 0 once the disk has failed, so the gate is told that nothing can be paged, and refuses the allocation. `Endings._fail` (`core/worker/endings.py`) makes that final without asking `obstacle`, as `refuse` does.
- **Fix:** Such a task is given back, as a paged one is, and the reason names the disk. [A nearly full disk](full-disk-fails-what-others-could-page.md) is the scheduler's to judge.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_task_that_needs_paging_leaves_a_worker_whose_disk_is_failing`
