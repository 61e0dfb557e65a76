# `repartition(partition_size=...)` cuts persisted categories elsewhere

Status: open

- **Found by:** an independent test of dataframes, with random jobs
- **Showed as:** A persisted frame with a categorical column, cut to 2 kB, has 20 partitions for one machine's 28. Its `memory_usage` is lower: 162 bytes for 270, with three categories. So it is on pandas 2 and 3, and in 0.5.
- **Cause:** pandas counts an index's hash table, if something has made it build one. Reading unsorted categories does, and a pickle leaves the table out.
- **Fix:** None. Whether there is a table depends on each call that the index has met, even in other tasks. A stored frame would have to note that, and each load would hash its categories again.
- **Test:** `tests/libraries/test_what_pickles_leave_out.py::test_persisted_categories_have_one_machines_size`
