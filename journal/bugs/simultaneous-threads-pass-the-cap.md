# Many threads that begin to fill at once can pass a small cap

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 32 threads with their signals blocked, which took 600 MiB, passed a cap of 256 in 9 of 25 runs, by up to 65 MiB.
- **Cause:** Such memory was seen only after a time: at a tick, which a thread can block, or at the guard's next look, which a busy machine delays. The slack covers one thread's tick.
- **Fix:** The kernel [counts each thread's page faults](../counting-page-faults.md), and interrupts it every 128 KiB with a signal that libc lets nobody block. The highest of 40 peaks was 243 MiB, against 277.
- **Left:** [Where there is no count](uncounted-threads-pass-the-cap.md), as under Docker's default profile, threads are paced, and the earlier measures stay. A task with more than six threads is granted 2 MiB for each further one that has a core, up to an eighth of the cap. Such a thread starts only once results have left 16 MiB more.
- **Cost:** Under 256 MiB, filling new pages is 3% slower in a task's main thread, and 18% in another. Tasks with many threads have results spilled sooner, unless the cap is 1 GiB for each thread, and each such thread's start is a round trip to the worker.
- **Test:** `tests/task/test_faults.py` and `tests/cluster/test_bursts.py`. For the earlier measures, `tests/core/test_admission.py::test_many_threads_start_only_once_results_are_out_of_their_reach` and `tests/cluster/test_strays.py::test_room_is_reserved_for_many_threads_before_they_can_fill_it`
