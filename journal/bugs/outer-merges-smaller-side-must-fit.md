# An outer merge of two large sides is paged, and may fail

Status: open

- **Found by:** an independent test of dataframes under small caps
- **Showed as:** An outer merge of 6 million rows with 3 million, in four partitions on a worker of 256 MiB, raised `TaskMemoryError` after 88 s. It had a column of unknown categories. Without that, it gave no result in 150 s on a crowded machine. Two thirds as many rows took 75 s.
- **Cause:** From reading: `Join._hashed` deals both sides into buckets only for inner, left and right merges. An outer one needs its smaller side whole, and all of the larger one's distinct keys.
- **Fix:** None yet. Its rows are in the order of their keys, so the buckets' results would need a sort on disk. Each side's types may also be widened by any bucket.
- **Test:** `tests/batches/test_outputs.py::test_an_outer_merge_of_two_large_sides`
