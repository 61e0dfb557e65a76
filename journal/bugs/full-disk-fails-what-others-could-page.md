# One worker's full disk fails tasks that other workers could page

Status: open

- **Found by:** an independent test of the core
- **Showed as:** One of three workers had a full spill disk. Of six tasks that each needed paging, three or four raised `TaskMemoryError` there, which blamed the cap. The other workers paged the rest.
- **Cause:** With no room on its disk, a worker reports that the task is too large, which is final. It gives the task back only if the disk has returned an error. The same holds for a disk that fills while a task is paged.
- **Fix:** None yet. A task with no side effects could go to a worker whose disk has room, and fail only if there is none.
- **Test:** `tests/cluster/test_unheard_failures.py::test_a_task_leaves_a_worker_that_has_no_disk_to_page_it`
