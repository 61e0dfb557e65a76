# A group-by fails if one partition's groups take several times the cap

Status: open

- **Found by:** trying wide group-bys on text keys, with one large partition
- **Showed as:** One Parquet file of 5 million rows was grouped by two texts and an integer, nearly every row a group of its own. With a cap of 448 MiB, it raised `TaskMemoryError` after about 2 minutes, for using paged memory in no order. The same happened with the [group-by kernels](../group-by-kernels.md) switched off.
- **Cause:** The first step of a group-by takes its rows in batches, but `totals._Groups` joins every batch's distinct keys and has pandas number them at once. With ample memory, that took 1,664 MiB for these 4,986,008 groups. Hash tables can't be paged. The step's result is also made whole.
- **Next:** Deal the first step's rows into buckets by their keys, as `grouping._Totals` does for the later steps. It must add floats in the same way as the whole would.
- **Way round:** Smaller partitions, as with `split_row_groups=True`, or a larger cap.
- **Test:** `tests/batches/test_sources.py::test_a_partitions_groups_need_not_fit_in_memory`
