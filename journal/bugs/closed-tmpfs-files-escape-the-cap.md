# Closed files on a tmpfs did not count against the cap

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task held 1,200 MiB in closed files on a node of 512.
- **Cause:** A survey found only files that were open or mapped.
- **Fix:** The gate notes each file in memory that a task closes or removes. Until it ends, the task
  is charged for the rest, but for no more than that file system has grown (`native/gate/files.c`).
  What ended tasks have left, what a program without the gate has closed, and growth that others'
  deletions hide count only if the worker has a cgroup to itself.
- **Cost:** One or two system calls at each `close`. A task that writes more than a cap to a tmpfs
  now fails with `TaskMemoryError`.
- **Test:**
  `tests/cluster/test_strays.py::test_closed_files_in_memory_count_for_as_long_as_they_exist`
