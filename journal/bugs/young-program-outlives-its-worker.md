# A young program outlives a worker that is killed with its guard

Status: open

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A task's shell started `setsid sleep` just before the worker and its guard were killed. It was still there 20 s later.
- **Cause:** A worker ties new groups and programs to itself once a second, and no more than 128. Only the guard ends the others.
- **Fix:** None yet. Next: tie a program before it runs, where the gate marks its task, or give a worker's tasks a PID namespace. A service manager that kills a worker's whole control group ends it.
- **Cost:** none
- **Tried:** Each program asked for a signal at its parent's death, and then looked for its worker. That was undone. The signal also comes when the thread or shell that started it ends, so `epoll_wait` and timed reads failed with `EINTR` in plain use.
- **Test:** `tests/cluster/test_ties.py::test_a_program_that_the_worker_has_not_seen_dies_with_it_and_its_guard`
