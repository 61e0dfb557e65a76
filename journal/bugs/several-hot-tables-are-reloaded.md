# Hot tables that don't fit together are loaded again for most tasks

Status: open

- **Found by:** an independent test at the limits
- **Showed as:** Seven models of 32 MiB scored 200 blocks on four workers of 256 MiB. That took 26 to 34 GiB of loads, and slots waited for over half of the time. Persisting the blocks first avoids it.
- **Cause:** A task with a block has a home, so it skips the lanes, and runs in key order: every model for each block. `Eviction.choose` evicts the oldest hot result, which is the worst choice for a cycle.
- **Fix:** None yet. Group a backlog by its hot inputs, and evict the one that is needed last.
- **Test:** `tests/scenarios/test_thrash.py::test_models_that_do_not_fit_together_are_each_loaded_a_few_times`
