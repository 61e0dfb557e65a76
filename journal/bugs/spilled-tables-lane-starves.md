# Tasks whose hot input is not in memory wait for ever

Status: fixed

- **Found by:** an independent test of the grouping of tasks by their tables
- **Showed as:** 100 tasks took a table that had been spilled. They had not run after 820 others, while their client kept 100 queued for a table in memory.
- **Cause:** A worker always took from a lane whose hot inputs it had in memory, however long an earlier one had waited.
- **Fix:** Later jobs may pass a lane that no worker serves only as long as they may pass [a task that is set aside](second-table-starves.md). The order within one graph is as it was.
- **Test:** `tests/scenarios/test_several_tables.py::test_endless_work_for_one_table_does_not_starve_another`
