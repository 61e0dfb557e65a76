# A task that is wrongly expected to be large never starts beside one that polls for it

Status: fixed

- **Found by:** independent tests of the fixes to memory
- **Showed as:** After one call of 700 MiB on a worker of 1 GiB, only two of six calls of 60 MiB that polled for each other had started in 70 s. They never finished.
- **Cause:** `Admission._fits_beside_running` tried a task in spite of its expected need only while the running ones held under an eighth of the memory.
- **Tried:** Starting it once a similar task had for 60 s neither grown nor used a tenth of a core, and held under half of the guess. The six then finished in 82 s. It was undone, as a task that polls for another looks just like one that waits for a query: of three that wrote a file, held 200 MiB for 70 s and then grew to 700, two failed. They fit in turn.
- **Fix:** The guess comes with how long the large tasks ran, and no wait for it is endless. It is dropped after ten times as long, and at least 100 s: for a similar task that has stayed under half of it, or beside a task of another kind. Beside a similar task that bears it out, it stands for twenty times that. The six finish in 130 s.
- **Cost:** Tasks with side effects that wait for longer than both limits and then grow no longer run in turn, and may be [paged](../paging.md). Such a task is paged sooner than oust one that is a minute older. Any limit has such a case, since the two kinds look the same until they end.
- **Test:** `tests/core/test_unfinished_effects.py::test_nor_from_one_of_another_kind`, the test before it and the five after it
