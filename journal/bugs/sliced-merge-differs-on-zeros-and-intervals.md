# A sliced merge differed from Dask's if its keys were -0.0 or intervals

Status: fixed

- **Found by:** an independent test of the slicing of merges of two indexes
- **Showed as:** In a skewed merge of two indexes, 0.0 for the label -0.0, or intervals in another
  order. Comparing slices with pandas' whole merge also showed other rows, or `ValueError`, for
  Arrow's -0.0, and another type for interval keys in right and outer merges.
- **Cause:** pandas has other algorithms for sorted or unique keys, and a slice may be so where the
  whole is not. They disagree on these keys.
- **Fix:** Such merges are not sliced (`Slicing.has_unsteady_keys`).
- **Cost:** They must fit whole: see `some-skewed-merges-must-fit-whole.md`. Indexes of floats, and
  keys that are Arrow floats, take one more pass over the slices.
- **Test:** `tests/exchange/test_skew.py::test_keys_that_a_slice_would_treat_otherwise_give_what_dask_gives`
