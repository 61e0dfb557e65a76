# XGBoost trained on only one of each repeated partition

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A model fitted on `concat([common, rare, rare, rare, rare])` saw 5,000 of 8,000
  rows, with no error.
- **Cause:** `persist` gave aliases of one task the same future, and `futures_of` lists each future
  once.
- **Fix:** Outputs that would share a result each get a task that passes the value on
  (`graph/aliases.py`).
- **Cost:** A repeated partition is stored once for each repetition.
- **Test:** `tests/client/test_aliases.py::test_each_repeated_partition_has_its_own_future`
