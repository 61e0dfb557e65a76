# A stored partition that is larger than the cap is loaded whole, and paged, by every task that takes it

Status: open

- **Found by:** trying siblings of the jobs that are [taken in batches](../batches.md)
- **Showed as:** With one Parquet file of 1 GB in memory and two workers of 384 MiB, `describe` took 292 s and paged 12.5 GiB. Writing the file with one column's `cumsum` took 162 s and paged 7.2 GiB. Dask's synchronous scheduler, with no cap, took 7 s for each. The answers are exactly its own. These are single runs at a load of 80, on four cores that other jobs shared.
- **Cause:** A file is read in batches only within one task. If several take it, or it is persisted, it is made whole and stored. Each of them then reads all of it into its own memory, though it may want one column, and is paged. In `describe`, the reading took 38 s and ten such tasks 48 s. A paged task's process is then replaced, and the report put 59% of that job down to starting processes.
- **Next:** Let each task read a large file for itself, as merges do with a lookup table. For `persist`, map the spill file, whose pages the gate would then have to count. Storing any result as batches [was not built](../batches.md#a-result-as-a-sink), as its bytes would depend on the cap.
- **Way round:** Smaller partitions, as with `split_row_groups=True` or a `blocksize`.
- **Test:** `tests/batches/test_sources.py::test_a_file_that_several_tasks_take_is_read_in_batches`
