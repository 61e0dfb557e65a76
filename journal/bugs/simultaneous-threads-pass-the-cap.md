# Many threads that begin to fill at once can pass a small cap

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 32 threads on a full node of 256 MiB took it to as much as 272 MiB. That is fixed on a quiet
  machine, but passed the cap in 4 of 25 runs at a load of 35 to 55 on 32 cores.
  What is left is a task whose own memory reaches the cap, from many threads with their signals
  blocked: 32 that took 600 MiB passed 256 in 9 of 25 runs, by up to 65 MiB, and in 7 of 25 before
  the fix. With signals left alone, the highest of 25 peaks was 238.
- **Cause:** Such memory is seen only after it has been filled, and on a busy machine the guard is
  sometimes late. The slack covers one thread's tick.
- **Fix:** Partly done. A task with more than six threads is granted 2 MiB for each further one that
  has a core, up to an eighth of the cap. With that alone, 2 of 50 bursts of 154 MiB passed the cap.
  Now such a thread also starts only once results have left 16 MiB more, and they are kept out of
  that room until the task ends. None of 55 such bursts then raised the node's peak. That room is not
  granted, as idle pools would then oust other tasks.

  No reserve can cover the rest, since a task that fits may need all of the memory. Holding its
  threads to one core did: the highest of 25 peaks was 248. That was not kept. Libraries size their
  pools by the cores that they may use, so the order of their sums would depend on free memory.
- **Cost:** Tasks with many threads have results spilled sooner, unless the cap is 1 GiB for each
  thread: with 22 threads, all of a 256 MiB node's. Each such thread's start is a round trip to the worker.
- **Test:** `tests/cluster/test_bursts.py`, and for the parts that are done also
  `tests/core/test_admission.py::test_many_threads_start_only_once_results_are_out_of_their_reach` and
  `tests/cluster/test_strays.py::test_room_is_reserved_for_many_threads_before_they_can_fill_it`
