# Pacing and paging cut libc's waits short

Status: fixed

- **Found by:** an independent test of the cap
- **Showed as:** In a task with 45 threads and no count of page faults, every `epoll_wait`, `sigtimedwait` and `accept` with a timeout gave `EINTR` within 4 ms. In a paged task so did half of all calls of `usleep` and `poll`. Python tries again, but C code that sleeps or starts its timeout afresh went wrong.
- **Cause:** The pace's timer rested only in `sleep`, `poll` and `select`. The signal that parks threads for a page-out can't be put off at all.
- **Fix:** All such waits rest the timer. One that parking has ended goes on for the rest of its time, unless a signal that the task handles came meanwhile.
- **Left:** Raw system calls, `sem_clockwait`, `epoll_pwait2` and `recvmmsg` are not wrapped. The guard's stop ends `epoll_wait` and its like, as any stop does.
- **Test:** `tests/cluster/test_crowds.py::test_nor_are_those_that_no_signal_may_restart`, and the two after it
