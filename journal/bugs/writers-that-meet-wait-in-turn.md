# Tasks with side effects that wait for each other are held up in turn

Status: open

- **Found by:** an independent test of the fix for [writing tasks' memory](task-that-has-written-fails-though-it-fits.md)
- **Showed as:** Six tasks of 60 MiB each wrote a file and polled for the others, on 8 slots and 1 GiB. They took 44 to 89 s, as on 0.5, against 1 s on 0.4.
- **Cause:** Each left room for a larger one to grow, for up to 15 s. That time ran only for the first in line.
- **Tried:** Much the same rule was once undone, as two of four tasks failed that grew to 200 MiB, waited 22 to 26 s and grew to 550 or 600. Such tasks are now [paged](../paging.md). Asking always that a wait has run out left the six at 36 to 42 s. Never asking it let a task crowd one that was known to need more.
- **Fix:** In part. Once a similar task has not grown for 15 s, the others may grow to about its size, if all of them could have that. If they are known to need more, a wait must first have run out. The six took 16 to 19 s in three runs, and the four all finished in each of three, in 48 to 50 s.
- **Left:** That one wait of 15 s, though all six fit. And after a task of 700 MiB under the same name, the six took 131 s with or without the rule, and 180 s on a busy machine.
- **Why it stays:** To the worker, a task that polls for the others is one that rests between two steps of growth. `test_a_small_task_does_not_make_it_forget_a_large_one` needs the second of two to wait though both fit, from the same messages as the six send. So the wait can go only with the whole rule, which would leave every such clash to paging. That was not measured.
- **Test:** `tests/core/test_unfinished_effects.py::test_tasks_that_fit_together_do_not_wait`, and `test_those_behind_one_that_rests_wait_only_once_in_all` for the part that is fixed
