# A paged task's socket calls differ from the kernel's

Status: fixed

- **Found by:** an independent test of the gate's reads and writes
- **Showed as:** libc's `recv` on a socket with `SO_RCVTIMEO` gave `EINTR` at once. A `writev` of a header and 2 MiB sent the header as a datagram of its own, where the kernel gives `EMSGSIZE`.
- **Cause:** `SA_RESTART` does not restart a call that has a timeout, and `TRANSFER` in `gate/transfers.c` goes on only after some bytes. `plan_write` cuts a paged task's long writes, whatever the descriptor is.
- **Fix:** The gate makes such a call again, and a message is never cut.
- **Test:** `tests/cluster/test_transfer_endings.py`
