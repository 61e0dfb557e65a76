# The guard kills a task whose program grows while the task pages out

Status: fixed

- **Found by:** a test that failed in 4 of 80 runs on crowded cores
- **Showed as:** `TaskMemoryError`, as the task "filled memory inside one system call".
- **Cause:** A paged tree can make room only while it runs, so the guard let it go on after each stop. While the task's own process was slowly writing 100 MiB out, its program gained 3 MiB each time, until the node neared its cap.
- **Fix:** While one process of a stopped tree is paging out, only that one goes on.
- **Test:** `tests/cluster/test_paging.py::test_a_program_is_paged_while_its_task_sleeps_on_much_memory`
