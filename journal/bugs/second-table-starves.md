# Work for one table starves the tasks of another

Status: fixed

- **Found by:** an independent test of the grouping of tasks by their tables, before any release
- **Showed as:** A client kept 100 tasks queued for one table, and sent 20 for another that did not fit beside it. Those had not run after 820 others. A program that sends work until they end would never have ended.
- **Cause:** A task that was [set aside](../several-tables.md) came back only when the worker ran out of work, or when the waiting partitions passed their budget. A stream brings about neither.
- **Fix:** Later jobs may pass it for a second for each 25 MiB of the tables, which is about ten times their loading, and for at least 5 s. Then the worker changes table. A single job pays nothing. In the simulator, 2,800 tasks that were submitted block by block loaded their tables twice as often, and took 1% and 3% longer.
- **Test:** `tests/scenarios/test_several_tables.py::test_endless_work_for_one_table_does_not_starve_another`
