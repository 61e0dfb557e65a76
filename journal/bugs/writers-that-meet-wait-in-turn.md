# Tasks with side effects that wait for each other are held up in turn

Status: open

- **Found by:** an independent test of the fix for [writing tasks' memory](task-that-has-written-fails-though-it-fits.md)
- **Showed as:** Six tasks of 60 MiB each wrote a file and polled for the others, on 8 slots and 1 GiB. They took 61 and 89 s, against 1 s on the last release.
- **Cause:** Each leaves room for a larger one to grow, for up to 15 s. That time runs only for the first in line.
- **Tried:** Once any wait had run out behind a task that neither grew nor computed, similar tasks grew together to about its size. The six then took 15 s. It was undone, as it seemed to fail more of the jobs that fit in turn: of four that grew to 200 MiB, waited 22 to 26 s and grew to 550 or 600, two failed in each of 5 runs. Without it that job is not safe either, but 6 of 17 runs passed. Sharing only the time of the wait would not do, as each task that is let through has just grown, and is then waited for.
- **Test:** `tests/core/test_unfinished_effects.py::test_those_behind_one_that_rests_wait_only_once_in_all`
