# Many threads whose page faults are not counted can pass a small cap

Status: fixed

- **Found by:** the fix of [the same bug in counted threads](simultaneous-threads-pass-the-cap.md)
- **Showed as:** With no counter, 32 threads with their signals blocked passed a cap of 256 MiB in 4 of 40 runs, by up to 65 MiB for some milliseconds. On four busy cores, 200 that began to fill at once passed their task's grant by 78 to 167 MiB.
- **Cause:** Docker's default profile and a `perf_event_paranoid` above 2 refuse `perf_event_open`. A tick of CPU time is raised only when its thread next has a core, so each thread of a crowd filled for a whole turn first.
- **Fix:** While the node's free memory does not cover that, such threads are [checked by the wall clock](../counting-page-faults.md#pacing). That signal is pending before a thread runs, so the bound needs no other process to be on time.
- **Test:** `tests/task/test_faults.py::test_so_do_many_threads_that_are_not_counted`, and `tests/cluster/test_crowds.py`
