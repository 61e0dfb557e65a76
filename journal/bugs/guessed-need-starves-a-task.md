# A task that is wrongly expected to be large never starts beside one that polls for it

Status: open

- **Found by:** independent tests of the fixes to memory
- **Showed as:** After one call of 700 MiB on a worker of 1 GiB, only two of six calls of 60 MiB that polled for each other had started in 70 s. The last release does the same.
- **Cause:** `Admission._fits_beside_running` tries a task in spite of its expected need only while the running ones hold under an eighth of the memory.
- **Fix:** Not tried. It could also be tried once no running task has grown or ended for long.
- **Test:** `tests/core/test_unfinished_effects.py::test_a_guess_does_not_keep_a_task_from_one_that_waits_for_it`
