# A result that passes every cap could not be read back from the store

Status: fixed

- **Found by:** publishing a result of 400 MiB among workers of 256 MiB with a store, and then stopping its holder
- **Showed as:** The worker exited with status 0, and `status` called the result stored. Every task that took it failed with `TaskMemoryError`.
- **Cause:** An object was read only into memory.
- **Fix:** It is read to the spill file, through the same window as a peer's copy.
- **Test:** `tests/cluster/test_results_past_the_cap.py::test_it_is_read_back_from_the_store`
