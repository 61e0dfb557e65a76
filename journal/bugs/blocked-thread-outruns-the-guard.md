# On starved cores, one thread with no counter can pass the slack

Status: fixed

- **Found by:** a test that failed once on a busy machine
- **Showed as:** A thread that had blocked its signals, and whose page faults were not counted, passed its limit by 24.3 MiB.
- **Cause:** Only the guard was left, and it looked up to six times less often at a task that had lately queued for a core.
- **Fix:** [The tick comes as the signal that libc lets nobody block](../counting-page-faults.md#with-no-counter), on kernels where that cuts no wait short. The guard never sleeps for longer than one thread needs to fill the task's room and the slack.
- **Test:** `tests/task/test_faults.py::test_so_does_a_thread_that_blocks_its_signals[False]`
