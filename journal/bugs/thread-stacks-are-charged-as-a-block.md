# A task that needed 154 MiB was now and then refused under a cap of 256

Status: fixed

- **Found by:** CI, on 32 cores
- **Showed as:** "needs 227 MiB or more, and does not fit a worker's cap of 256 MiB", for a task that loaded 140 MiB of bytes.
- **Cause:** The gate follows how much of `malloc`'s blocks is untouched as new address space less new pages. Seven threads make a large value's pages, and each has a stack of 8 MiB. If a stack was mapped between the same two looks as some pages were made, the two cancelled, and those pages were charged twice until the task ended. Also, a new block counted twice in the bound on that figure, so a map made just before it was charged with it.
- **Fix:** Between two looks, the untouched part grows by at most what `malloc` was asked for, less what was filled.
- **Cost:** none. With seven threads, 42 such loads asked for 156 to 244 MiB before, and 56 ask for 154 to 156 now.
- **Test:** `tests/task/test_untouched.py`

On four cores there are three such threads, and the load asked for 178 MiB, which fits. The first guess,
that the worker held too much for a moment, was wrong: it had 223 or 224 MiB to give in every run.
