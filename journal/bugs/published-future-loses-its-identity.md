# A future that a dataset holds twice comes back as two that are not equal

Status: fixed

- **Found by:** an independent test of the fixes to the client
- **Showed as:** `(futures, {future: label})` was published, or put in a `Variable`. In the fetched
  value, `labels[futures[0]]` raised `KeyError`. Version 0.3 finds it.
- **Cause:** `datasets._Pickler.persistent_id` numbers every mention of a future anew, so each is
  revived as its own object. That did no harm until futures became equal only to themselves.
- **Fix:** A future that a value has twice is listed once.
- **Cost:** None.
- **Test:** `tests/client/test_whose_future.py::test_futures_are_found_in_the_dict_that_came_with_them`
