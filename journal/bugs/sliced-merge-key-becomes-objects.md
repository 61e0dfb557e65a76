# A sliced merge gave its key another type than Dask's

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With keys in two time zones, the skewed partition alone had objects. Categories,
  booleans and units went wrong too, and integers past 2**53 against floats changed the rows' order.
- **Cause:** pandas picks the key's type by which rows match, and slices' types were widened by
  `concat`.
- **Fix:** If the keys' types differ, one row for each key is merged first, which gives the whole's
  types. Where casting a slice to those can't be exact, the merge is not sliced.
- **Cost:** One more pass over the slices. A right or outer merge of a category with another type
  must now fit whole.
- **Test:**
  `tests/exchange/test_skew.py::test_keys_of_unlike_types_get_the_type_and_order_that_dask_gives`
