# Tasks with side effects that wait for each other are held up in turn

Status: fixed

- **Found by:** an independent test of the fix for [writing tasks' memory](task-that-has-written-fails-though-it-fits.md)
- **Showed as:** Six tasks of 60 MiB each wrote a file and polled for the others, on 8 slots and 1 GiB. They took 61 and 89 s, against 1 s on the last release.
- **Cause:** Each leaves room for a larger one to grow, for up to 15 s. That time runs only for the first in line. After it, the rule for growing tasks held up each further step for 3 s, and a step can be 1 MiB.
- **Fix:** Once any wait has run out behind a task that neither grew nor computed, similar tasks grow together to one and a half times its size. Neither rule waits again for a task that was awaited in vain (`Grants._awaited_in_vain`). The six now take 15 s. Sharing only the time of the wait would not do, as each task that is let through has just grown, and is then waited for.
- **Cost:** One wait of 15 s remains. Similar tasks that sleep for longer between two steps of growth take the first step together, where they took it 15 s apart. They may then [fail](task-that-has-written-fails-though-it-fits.md) at the second.
- **Test:** `tests/core/test_unfinished_effects.py::test_those_behind_one_that_rests_wait_only_once_in_all`, `test_nor_do_they_wait_at_each_further_step`
