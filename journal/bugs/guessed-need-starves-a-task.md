# A task that is wrongly expected to be large never starts beside one that polls for it

Status: open

- **Found by:** independent tests of the fixes to memory
- **Showed as:** After one call of 700 MiB on a worker of 1 GiB, only two of six calls of 60 MiB that polled for each other had started in 70 s. The last release does the same.
- **Cause:** `Admission._fits_beside_running` tries a task in spite of its expected need only while the running ones hold under an eighth of the memory.
- **Fix:** Partly done. It is also tried once a similar task has rested for 60 s with under half of the expected need. To rest is neither to grow nor to use a tenth of a core (`runtime/usage.py`). The six now all finish, in 82 s.

  It still never starts if those that poll for it hold over an eighth of the memory and are of another kind, hold half of the guess, or poll without sleeping. Nothing then shows that the guess is wrong. If it is right, a task with side effects would oust the long task beside it, or fail. So the rule was not widened.
- **Cost:** Similar tasks that sleep for over a minute before they grow no longer run one at a time. One may start again for it, or fail if it has had side effects. A worker reads the processor time of its long tasks once a second.
- **Way round:** Give the large call a function of its own.
- **Test:** `tests/core/test_unfinished_effects.py::test_nor_does_a_guess_keep_it_from_a_task_of_another_kind`. For the part that is done, `test_a_guess_does_not_keep_a_task_from_one_that_waits_for_it`
