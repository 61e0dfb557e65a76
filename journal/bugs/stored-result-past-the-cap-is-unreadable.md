# A result that passes every cap can't be read back from the store

Status: open

- **Found by:** publishing a result of 400 MiB among workers of 256 MiB with a store, and then stopping its holder
- **Showed as:** The worker exited with status 0, and `status` called the result stored. Every task that took it failed with `TaskMemoryError`.
- **Cause:** An object is read only into memory.
- **Fix:** None yet. Next: read it to the spill file, as a peer's copy is. Until then, the object is whole, and a larger worker can read it.
- **Test:** `tests/cluster/test_results_past_the_cap.py::test_it_is_read_back_from_the_store`
