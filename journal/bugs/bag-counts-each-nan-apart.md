# A bag's `frequencies`, `distinct` and `groupby` count NaN once for each partition or item

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** With no fault, a bag of 20 `np.nan` and 20 other items in four partitions gave four NaN entries from `frequencies` and `distinct`, and 20 groups of one from `groupby`. One machine gives one entry of 20.
- **Cause:** A dict or a set finds NaN only by identity. `np.nan`, which pandas and NumPy code use for gaps, is one object on one machine, but is stored as a plain float and loads as a new one each time (`serialization/values.py`; `exchange/bags.py`, `join`). dask.distributed pickles likewise when results move.
- **Fix:** `np.nan` and `math.nan` are stored by name, in values and in tasks' arguments (`serialization/nans.py`). Tasks of older state folders store them as before. Any other NaN, such as one `float("nan")` that a script uses throughout, still loads as a new object each time.
- **Cost:** A value that holds NaN as a Python float, as a column of objects may, is pickled twice, the second time slowly. Arrays of floats are not affected.
- **Test:** `tests/client/test_bag_values.py::test_missing_values_are_counted_as_on_one_machine`
