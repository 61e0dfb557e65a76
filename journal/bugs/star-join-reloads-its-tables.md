# A star join reads its tables from disk for every partition

Status: open

- **Found by:** an independent test at the limits
- **Showed as:** Six merges in a row read 17 GiB for 0.5 GiB of tables, on workers of 512 MiB. A `persist` after the third brought that to 0.1 GiB. A chain of delayed steps does the same.
- **Cause:** The steps are fused into one task, whose hot inputs don't fit together.
- **Fix:** None yet. Cut a chain where its hot inputs would pass about 60% of the cap, and run each part for many partitions before the next.
- **Test:** `tests/cluster/test_star_join.py::test_tables_that_do_not_fit_together_are_not_read_back_for_every_partition`
