# A task process loses its standard output if its first task closes that

Status: fixed

- **Found by:** a full run of the tests on crowded cores
- **Showed as:** After one of a process's first tasks had closed descriptors 1 and 2, the next found one of them still closed, in about 1 of 100 processes on crowded cores.
- **Cause:** The process's own threads start with its first task. A starting thread briefly opens files, as the gate measures it, and so could take the free descriptor just as that was being restored. That is inferred: the failure showed only in a process's first tasks, and never under `strace`.
- **Fix:** The process waits for those threads to run before its task begins. 0 of 1,600 processes then failed, against 11 of about 1,300.
- **Test:** `tests/task/test_traces.py::test_the_streams_are_whole_after_a_short_task`
