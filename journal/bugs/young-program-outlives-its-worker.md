# A young program outlives a worker that is killed with its guard

Status: stated limit

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A task's shell started `setsid sleep` just before the worker and its guard were killed. It was still there 20 s later.
- **Cause:** A worker ties new groups and programs to itself once a second, and no more than 128. Only the guard ends the others.
- **Fixed in part:** Each task process's whole group is tied from its start, so an ordinary program is never untied, with the gate or without. The trackers of `multiprocessing` move to groups of their own. The leader of a new group is tied by the gate in `setsid`, `setpgid` or `daemon`, again at its `exec` if it has closed that tie, and as it loads if `posix_spawn` detached it: it connects to a socket of the worker's, and asks for SIGKILL when that breaks.
- **Left:** A program that leaves its group with no gate in it, such as one that a shell with an empty environment starts, is tied only at the worker's next look, within a second. So is one that closes descriptors which it did not open. One that `posix_spawn` detaches is untied while it loads. It matters only if the guard is killed too. A service manager that kills a worker's whole control group ends them.
- **Why it is left:** Only the kernel can act once both are dead. An owner's signal reaches a process or a group, and a fork clears the signal for a parent's death. What follows every descendant changes what programs can do. A tracer with `PTRACE_O_EXITKILL` shuts out debuggers, and stops its tracees at every tick. It, a seccomp filter that reports `setsid`, and a user namespace with its own process ids all disable set-user-ID programs such as `sudo` and `fusermount`. A control group needs delegation.
- **Independent review:** Confirmed for what is left, by reasoning and with no experiment. [The rules](../child-processes.md#programs-that-a-task-starts) state it.
- **Cost:** Two descriptors in the worker for each task process, and one in each detached program.
- **Tried:** Each program asked for a signal at its parent's death, and then looked for its worker. That was undone. The signal also comes when the thread or shell that started it ends, so `epoll_wait` and timed reads failed with `EINTR` in plain use.
- **Considered:** One pipe that all programs open. Older kernels are thought to signal every reader when any of them closes, which was not tested.
- **Test:** `tests/cluster/test_ties.py::test_a_program_that_the_worker_has_not_seen_dies_with_it_and_its_guard`, the test after it, and the expected failure after that
