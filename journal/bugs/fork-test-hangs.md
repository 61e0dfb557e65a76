# A test of forks hung now and then

Status: fixed

- **Found by:** a run of the whole test suite on a busy machine
- **Showed as:** `test_a_fork_that_is_terminated_at_once_ends` ran into its time limit.
- **Cause:** Its own fork handler was Python, which ran in the child before the interpreter had been reset. If another thread had asked for the GIL during the fork, the child waits for ever to hand it over. A plain script with such a handler hangs in the same way.
- **Fix:** The handler is C.
- **Cost:** none
- **Test:** `tests/task/test_memory.py::test_a_fork_that_is_terminated_at_once_ends`
