# Hot tables that don't fit together are loaded again for most tasks

Status: fixed

- **Found by:** an independent test at the limits
- **Showed as:** Seven models of 32 MiB scored 200 blocks on four workers of 256 MiB. That took 26 to 34 GiB of loads, and slots waited for over half of the time. Persisting the blocks first avoids it.
- **Cause:** A task with a block has a home, so it skips the lanes, and runs in key order: every model for each block. `Eviction.choose` evicts the oldest hot result, which is the worst choice for a cycle.
- **Fix:** A task whose table would push another out is [set aside](../several-tables.md), and the worker changes tables only when it has nothing else to do, or too many partitions wait. That night now loads 0.7 GiB again, and slots wait for 3% of the time.
- **Test:** `tests/scenarios/test_thrash.py::test_models_that_do_not_fit_together_are_each_loaded_a_few_times`, and `tests/scenarios/test_several_tables.py`
