# Cancelling a new collection destroyed the persisted one that it passed on

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `cancel(concat([table, extra]).persist())` cancelled `table`, and the dataset that
  it was published as.
- **Cause:** An output that was an alias of a future was given that very future.
- **Fix:** An output that is another name for a future, or for a task that is also another output,
  gets a task of its own that passes the value on (`graph/aliases.py`).
- **Cost:** What `persist` only passes on is copied, also when a persisted collection is persisted
  again. `compute()` copies nothing.
- **Test:**
  `tests/client/test_aliases.py::test_cancelling_a_collection_spares_the_one_that_it_passes_on`
