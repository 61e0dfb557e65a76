# The guard's stop cuts short a write of a program that lacks the gate

Status: fixed

- **Found by:** reading the fix of short writes
- **Showed as:** A task's program, with an environment of its own, made one large unbuffered write to a pipe. Another of its programs grew, the guard stopped them all, and the rest of the write was lost.
- **Cause:** `SIGSTOP` ends the call, and no wrapper is there to go on.
- **Fix:** The guard stops such a program only if it is growing and awake, or has children, or if the others' stop has not ended the growth. [One that must be stopped](stopped-program-is-cut-short.md) is still cut short.
- **Test:** `tests/task/test_transfers.py::test_so_does_that_of_a_program_with_no_gate`
