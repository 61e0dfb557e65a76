# A left merge with a large table of text keys seems to hang

Status: fixed

- **Found by:** an independent test of dataframes under small caps
- **Showed as:** Partitions of 1.35 million rows were merged with one table of 6 million text keys, on workers of 512 MiB. Four files gave no result in 200 s, and the first two tasks had read 16 and 23 GB of their own pages by then.
- **Cause:** The table was the larger side, so it was sliced. To find the order of rows, `Slicing` gathered all of its distinct keys, which did not fit. pandas then hashed those again for each slice.
- **Fix:** Unless the merge is outer, or its keys differ in type, only the other side's keys are gathered. They are hashed once, in an `Index`. The job now takes 100 s and 89 core-seconds on a crowded machine. Its merges are still paged.
- **Test:** `tests/exchange/test_led_merges.py::test_the_large_sides_keys_are_never_all_in_memory`
