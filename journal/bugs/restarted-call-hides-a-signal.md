# A paged task's own alarm does not end a send that a tick restarted

Status: fixed

- **Found by:** an independent test of the gate's reads and writes
- **Showed as:** The reader began late, took 1 MiB and stuck. `signal.alarm` did not end the `sendall` until the reader had gone.
- **Cause:** A tick by the clock came before any byte had moved, so the kernel restarted the call. `TRANSFER` in `gate/transfers.c` then took the alarm's short count, seconds later, for the tick's.
- **Fix:** A tick does not count if the thread's saved program counter is at its system call, which the kernel is about to make afresh.
- **Test:** `tests/cluster/test_transfer_endings.py::test_the_tasks_own_signal_ends_a_long_send`
