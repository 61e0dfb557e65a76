# A star join reads its tables from disk for every partition

Status: fixed

- **Found by:** an independent test at the limits
- **Showed as:** Six merges in a row read 17 GiB for 0.5 GiB of tables, on workers of 512 MiB. A `persist` after the third brought that to 0.1 GiB. A chain of delayed steps does the same.
- **Cause:** The steps are fused into one task, whose hot inputs don't fit together.
- **Fix:** A dataframe's chain [ends before a step](../several-tables.md#cutting-chains) whose table may not fit beside the earlier ones, and each part runs for many partitions in a row. That join now reads 0.9 GiB again. [Some steps still share a task](arrays-steps-keep-their-tables-together.md).
- **Test:** `tests/lookups/test_stages.py`
