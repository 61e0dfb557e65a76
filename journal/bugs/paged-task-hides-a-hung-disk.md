# A paged task waits for ever on a hung disk that nothing else uses

Status: fixed

- **Found by:** a review of paging
- **Showed as:** Other tasks leave a hung disk after 20 s. In the test, a paged one stays, and its worker never says that the disk has hung. The test's task only stands still as it would in a page fault: no real disk was made to hang.
- **Cause:** A worker times its own calls to the disk, and its tasks' calls to the spill file. The pager's writes and the kernel's reads are neither.
- **Fix:** While a task is paged or has a spool on disk, the worker writes and reads a page beside the spill file every 2 s (`Prober`). If that takes 20 s the disk has hung, and those tasks leave.
- **Test:** `tests/cluster/test_sick_disks.py::test_a_paged_task_leaves_a_hung_disk_that_nothing_else_uses` and `tests/core/test_paging.py::test_a_paged_task_leaves_a_hung_disk_if_it_may_run_again`
