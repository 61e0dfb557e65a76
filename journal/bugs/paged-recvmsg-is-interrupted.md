# A paged task's `recvmsg` with a timeout gives `EINTR`

Status: fixed

- **Found by:** an independent test of the gate's reads and writes
- **Showed as:** libc's `recvmsg` on a socket with `SO_RCVTIMEO` failed at once, in a task with no handler of its own.
- **Cause:** Without `MSG_WAITALL`, `recvmsg` in `gate/transfers.c` goes straight to libc, and never asks `is_unrestarted`.
- **Fix:** It goes through the same loop as the other receives.
- **Test:** `tests/cluster/test_transfer_endings.py::test_a_paged_receive_with_a_timeout_is_not_interrupted`
