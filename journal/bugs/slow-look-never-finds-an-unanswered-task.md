# On a crowded machine, a task whose packets got no answer was never moved

Status: fixed

- **Found by:** a test of lost routes, which timed out once on crowded cores
- **Showed as:** The task waited for its library's timeout. The cause was found by reading, and that one failure was not repeated.
- **Cause:** A worker rested for 200 times the wall time of its look at the kernel's sockets. After a look of 0.1 s the rest passed 20 s, so each sighting began a new wait, and none became a quarter of the task's time.
- **Fix:** The rest goes by CPU time, and is at most 10 s.
- **Test:** `tests/runtime/test_unanswered.py::test_a_look_that_takes_long_does_not_make_each_wait_a_new_one`
