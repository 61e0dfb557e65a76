# A late tick hides a connection's reset, and the task's own signal

Status: fixed

- **Found by:** an independent test of the gate's reads and writes
- **Showed as:** In tasks that are not paged, `recv` with `MSG_WAITALL` gave a clean end where the kernel gives `ECONNRESET`, and `signal.alarm` did not end a `sendall` whose reader had stuck. Release 0.5 does neither.
- **Cause:** A tick on CPU time that falls due within a call is delivered as the call returns. It raises `handled`, so `TRANSFER` in `gate/transfers.c` takes any short count for its own doing, and calls again. That call blocks, or takes the socket's one error, which is dropped.
- **Fix:** Ticks of CPU time are not counted, and an error that the kernel tells only once is returned in place of the count.
- **Test:** `tests/cluster/test_transfer_endings.py`
