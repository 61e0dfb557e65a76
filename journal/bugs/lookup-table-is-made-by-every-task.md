# Every task makes a lookup table again under `persist` and `to_delayed`

Status: fixed

- **Found by:** a night that merges Parquet on S3 with a table of 6 million rows. Release 0.5 does the same.
- **Showed as:** Each of 128 tasks downloaded the table and held a copy, so half of the slots stood idle. A function that made the table was called once for each partition.
- **Cause:** Those calls run Dask's own fusion, which copies a one-partition input's last steps into every task.
- **Fix:** The members of a fused expression that have one partition are tasks of their own: see [Lookup tables](../lookup-tables.md).
- **Test:** `tests/lookups/test_made_once.py::test_the_table_is_made_once`
