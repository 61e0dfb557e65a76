# A program without the gate loses part of a write if it must itself be stopped

Status: open

- **Found by:** trying siblings of [the same bug in bystanders](unhooked-program-is-cut-short.md)
- **Showed as:** A program with an environment of its own makes one large unbuffered write to a pipe, while its own child or another of its threads grows, or while its worker's lease has lapsed. The rest is lost unless it tries again, as C's streams, Go and Python's buffered files do.
- **Cause:** `SIGSTOP` ends the call, as do a cgroup's freezer and `ptrace`. A parent is stopped too, since a shell with job control would otherwise take its child's stop for an end.
- **Tried:** Giving every dynamic program the gate keeps one that was built with AddressSanitizer from starting, and misses static ones. `/proc` shows which call a stopped thread was in but not what it returned, so failing the task would fail those that try again.
- **Way round:** Pass on `os.environ`, or write through a buffered file.
- **Test:** `tests/task/test_transfers.py::test_and_that_of_such_a_program_to_its_own_child`
