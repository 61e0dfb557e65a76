# A task that is wrongly expected to be large never starts beside one that polls for it

Status: open

- **Found by:** independent tests of the fixes to memory
- **Showed as:** After one call of 700 MiB on a worker of 1 GiB, only two of six calls of 60 MiB that polled for each other had started in 70 s. The last release does the same.
- **Cause:** `Admission._fits_beside_running` tries a task in spite of its expected need only while the running ones hold under an eighth of the memory.
- **Tried:** Starting it once a similar task had for 60 s neither grown nor used a tenth of a core, and held under half of the guess. The six then finished in 82 s. It was undone, as a task that polls for another looks just like one that waits for a query: of three that wrote a file, held 200 MiB for 70 s and then grew to 700, two failed. They fit in turn.
- **Way round:** Give the large call a function of its own.
- **Test:** `tests/core/test_unfinished_effects.py::test_a_guess_does_not_keep_a_task_from_one_that_waits_for_it`
