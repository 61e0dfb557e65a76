# A young program outlives a worker that is killed with its guard

Status: open

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A task's shell started `setsid sleep` just before the worker and its guard were killed. It was still there 20 s later.
- **Cause:** A worker ties new groups and programs to itself once a second, and no more than 128. Only the guard ends the others.
- **Fix:** A program with the gate is now signalled whenever it loses a parent, and ends with its group if the worker is gone. One that sleeps does so as it wakes. Still open: a program without the gate, such as one that is static or is given an empty environment. Forcing the gate on all would break those built with AddressSanitizer, and containers often forbid a PID namespace. A service manager that kills a worker's whole control group ends it.
- **Cost:** A few system calls as a program starts.
- **Test:** `tests/cluster/test_ties.py::test_a_program_that_the_worker_has_not_seen_dies_with_it_and_its_guard`, `::test_an_unseen_program_with_the_gate_dies_with_the_worker_and_its_guard`
