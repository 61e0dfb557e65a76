# Cancelling a new collection destroyed the persisted one that it passed on

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `cancel(concat([table, extra]).persist())` cancelled `table`, and the dataset that
  it was published as.
- **Cause:** An output that was an alias of a future was given that very future.
- **Fix:** Such an output's future is marked, also when it is published, and cancelling it only
  releases it. A first fix copied the result: see
  [second-persist-fills-the-cluster](second-persist-fills-the-cluster.md).
- **Cost:** None.
- **Test:**
  `tests/client/test_aliases.py::test_cancelling_a_collection_spares_the_one_that_it_passes_on`
