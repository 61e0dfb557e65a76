# Tasks with side effects that wait for each other are held up in turn

Status: open

- **Found by:** an independent test of the fix for [writing tasks' memory](task-that-has-written-fails-though-it-fits.md)
- **Showed as:** Six tasks of 60 MiB each wrote a file and polled for the others, on 8 slots and 1 GiB. They took 61 and 89 s, against 1 s on the last release.
- **Cause:** Each leaves room for a larger one to grow, for up to 15 s. That time runs only for the first in line.
- **Fix:** Not tried. One wait that has run out could count for all who wait behind the same resting tasks.
- **Test:** `tests/core/test_unfinished_effects.py::test_those_behind_one_that_rests_wait_only_once_in_all`
