# One worker's full disk fails tasks that other workers could page

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** One of three workers had a full spill disk. Of six tasks that each needed paging, three or four raised `TaskMemoryError` there, which blamed the cap. The other workers paged the rest.
- **Cause:** With no room on its disk, a worker reports that the task is too large, which is final. It gives the task back only if the disk has returned an error. The same holds for a disk that fills while a task is paged.
- **Fix:** A task that was too large goes to a worker that has more memory, or as much and twice the disk to page to. That happens up to three times, and not after a side effect. One that was refused a block while its worker's disk was failing is given back, as a paged one is.
- **Test:** `tests/cluster/test_paging.py::test_a_task_goes_to_a_worker_that_has_the_disk_to_page_it`, and `tests/core/test_paging.py`
