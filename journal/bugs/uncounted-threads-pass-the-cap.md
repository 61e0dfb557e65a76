# Threads whose page faults are not counted can pass a small cap

Status: open

- **Found by:** the fix of [the same bug in counted threads](simultaneous-threads-pass-the-cap.md)
- **Showed as:** With no counter, 32 threads with their signals blocked passed a cap of 256 MiB in 4 of 40 runs, for some milliseconds. The most ever seen is 65 MiB over. On starved cores, one such thread has also passed the 24 MiB that `tests/task/test_memory.py` allows it, by 0.3.
- **Cause:** Docker's default profile and a `perf_event_paranoid` above 2 refuse `perf_event_open`, and Linux before 5.13 lacks a flag that it needs. Static programs have no counter anywhere, and faults inside most system calls are not counted. Such memory is seen only at a tick or at the guard's next look.
- **Tried:** [No other means](../counting-page-faults.md#options) tells a process without privileges of each fault. Sending the tick as the signal that can't be blocked would narrow it. That was not built: on older kernels a tick can cut a wait short, and blocking that signal during waits would hang `setuid` in another thread.
- **Way round:** Allow `perf_event_open`, or give a worker 1 GiB for each core.
- **Test:** `tests/task/test_faults.py::test_so_does_a_thread_with_no_ticks[False]`
