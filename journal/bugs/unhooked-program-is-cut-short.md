# The guard's stop cuts short a write of a program that lacks the gate

Status: open

- **Found by:** reading the fix of short writes
- **Showed as:** A task starts a program with an environment of its own, which makes one large unbuffered write to a pipe. If the guard stops the task's tree meanwhile, the rest is lost unless the program tries again, as C's streams and Python's buffered files do.
- **Cause:** `SIGSTOP` ends the call, and no wrapper is there to go on. A cgroup's freezer and `ptrace` end it too.
- **Fix:** None yet. Every dynamically linked program could be given the gate, as those of second runs are.
- **Test:** `tests/task/test_transfers.py::test_so_does_that_of_a_program_with_no_gate`
