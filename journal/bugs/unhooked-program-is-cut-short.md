# The guard's stop cuts short a write of a program that lacks the gate

Status: open

- **Found by:** reading the fix of short writes
- **Showed as:** A task starts a program with an environment of its own, which makes one large unbuffered write to a pipe. If the guard stops the task's tree meanwhile, the rest is lost unless the program tries again, as C's streams and Python's buffered files do.
- **Cause:** `SIGSTOP` ends the call, and no wrapper is there to go on. A cgroup's freezer and `ptrace` end it too.
- **Fix:** None. Giving the gate to every dynamically linked program, as those of second runs get
  it, was tried on one that was built with AddressSanitizer: it refuses to start, since its runtime
  is not the first library. A program that is given an environment of its own may have it for just
  that reason, and static ones would still be cut short. Killing such a tree in place of stopping it
  would fail tasks that finish today. Pass on `os.environ`, or write through a buffered file.
- **Test:** `tests/task/test_transfers.py::test_so_does_that_of_a_program_with_no_gate`
