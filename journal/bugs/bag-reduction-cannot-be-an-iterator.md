# A bag's reduction whose last step yields can't be fetched

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** `bag.reduction(list, generator_function).compute()` raises `PicklingError`. 0.3 and
  one machine give the items.
- **Cause:** Only results whose keys are tuples are drained now, and an `Item`'s key is a string.
- **Fix:** Every result of a graph with a bag may be drained, except the delayed calls of other
  collections.
- **Cost:** None.
- **Test:**
  `tests/client/test_bag_values.py::test_a_reduction_that_yields_can_be_fetched`
