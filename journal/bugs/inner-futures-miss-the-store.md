# The futures inside a published value never reach the store

Status: fixed

- **Found by:** an independent test of the memory manager
- **Showed as:** `status` showed nothing to come, and one killed worker lost the dataset.
- **Cause:** `Storing` went round only the dataset's own keys.
- **Fix:** It follows the futures in their values too.
- **Cost:** Those results take room in the store.
- **Test:** `tests/scenarios/test_store.py::test_the_futures_in_a_published_value_are_stored_too`
