# A paged task waits for ever on a hung disk that nothing else uses

Status: open

- **Found by:** a review of paging
- **Showed as:** Other tasks leave a hung disk after 20 s. In the test, a paged one stays, and its worker never says that the disk has hung. The test's task only stands still as it would in a page fault: no real disk was made to hang.
- **Cause:** A worker times its own calls to the disk, and its tasks' calls to the spill file. The pager's writes and the kernel's reads are neither.
- **Fix:** In part. Once the worker has noticed the hang in some other way, paged tasks leave too. Next: have the worker probe the disk, with a timed write and read, while a task is paged.
- **Way round:** Cancel the task, or stop the worker.
- **Test:** `tests/cluster/test_sick_disks.py::test_a_paged_task_leaves_a_hung_disk_that_nothing_else_uses`, and for the part that is fixed, `tests/core/test_paging.py::test_a_paged_task_leaves_a_hung_disk_if_it_may_run_again`
