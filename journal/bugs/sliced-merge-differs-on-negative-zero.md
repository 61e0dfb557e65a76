# A sliced merge differed from Dask's if a key was -0.0

Status: fixed

- **Found by:** an independent test of the slicing of merges of two indexes
- **Showed as:** In a skewed merge of two indexes, 0.0 for the label -0.0. With Arrow's floats,
  merges on columns differed too.
- **Cause:** pandas has other algorithms for sorted or unique keys, and a slice may be so where the
  whole is not. They disagree on -0.0.
- **Fix:** Such merges are not sliced (`Slicing.has_unsteady_keys`). Nor are two indexes of intervals,
  or right and outer merges on them. Their order or type differed when slices were compared with
  pandas directly, though no Dask program has shown that.
- **Cost:** They must fit whole: see `some-skewed-merges-must-fit-whole.md`. Indexes of floats, and
  keys that are Arrow floats, take one more pass over the slices.
- **Test:** `tests/exchange/test_skew.py::test_keys_that_a_slice_would_treat_otherwise_give_what_dask_gives`
