# A task with many waiting threads makes a nearly empty worker count as full

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A worker of 512 MiB holds 72 MiB of results, and has little room on disk. While one task has 32 sleeping threads, others with results of 2 MiB fail with `ClusterFull`. They ran before room was kept clear for threads.
- **Cause:** `Slots.foreseen` includes `exposed`, which is 16 MiB for each thread and can pass the cap. So the room that core/worker/machine.py reports falls to 1 MiB, and the scheduler takes that for the capacity. `acquiring.py` and `stop_leaks` use the same figure.
- **Fix:** That room is only a reason to spill. It is no part of the room that a worker reports, nor
  of its choices to take a copy, to resume, or to clear a process that leaks.
- **Cost:** A copy that arrives while such a task runs is within its threads' reach until it is
  spilled, as a new result is.
- **Test:** `tests/cluster/test_shared_memory.py::test_small_tasks_run_beside_a_task_with_many_threads`,
  `tests/core/test_admission.py::test_room_that_is_kept_clear_for_threads_counts_as_free`
