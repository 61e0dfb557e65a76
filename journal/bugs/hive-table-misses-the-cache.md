# A second read of a table with Hive partitions misses the cache

Status: fixed

- **Found by:** a lead from a test of the cache on S3
- **Showed as:** The same cached query, run twice in one process, was computed twice, on S3 or on a disk. A third run hit.
- **Cause:** In a first read, the frame's meta and Dask's `PartitionObj` share one `Index`. A later read has the remembered meta and a new `Index`, so the reader pickles differently.
- **Fix:** A `PartitionObj` is digested by itself.
- **Test:** `tests/recall/test_surroundings.py::test_a_table_with_hive_partitions_is_found_the_second_time`
