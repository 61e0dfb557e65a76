# `nlargest` in batches gives other rows, if a key of Arrow's floats has NaN

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A Parquet file of 3 million rows was read with `dtype_backend="pyarrow"`, and one key in a hundred was NaN. `nlargest(10, "x")` gave other rows on a worker of 352 MiB than on one machine, or on a worker of 4 GiB. Those gave no rows at all, so it is pandas that is wrong, but the answer depends on the cap.
- **Cause:** pandas drops Arrow's nulls but keeps its NaN, which has no place in the order. So its answer is poor, and depends on all of the rows. `counting.cut_extremes` takes each batch's own rows for the candidates, which needs a total order.
- **Fix:** It is cut only for NumPy's numbers and times, as [the table](../exact-operations.md) now says.
- **Test:** `tests/batches/test_extremes.py::test_a_key_of_arrows_floats_may_have_nans`
