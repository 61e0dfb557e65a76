# Many threads whose page faults are not counted can pass a small cap

Status: open

- **Found by:** the fix of [the same bug in counted threads](simultaneous-threads-pass-the-cap.md)
- **Showed as:** With no counter, 32 threads with their signals blocked passed a cap of 256 MiB in 4 of 40 runs, by up to 65 MiB for some milliseconds. On four busy cores, 200 that began to fill at once passed their task's grant by 78 to 167 MiB.
- **Cause:** Docker's default profile and a `perf_event_paranoid` above 2 refuse `perf_event_open`, and Linux before 5.13 lacks a flag that it needs. Static programs have no counter anywhere, and faults inside most system calls are not counted. Such memory is seen only at a tick or at the guard's next look.
- **Tried:** [A tick that can't be blocked](blocked-thread-outruns-the-guard.md) holds a few threads. But each thread fills up to 8 MiB before its first tick, and [no other means](../counting-page-faults.md#with-no-counter) tells a process without privileges of each fault.
- **Way round:** Allow `perf_event_open`, or give a worker 1 GiB for each core.
- **Test:** `tests/task/test_faults.py::test_so_do_many_threads_that_are_not_counted`
