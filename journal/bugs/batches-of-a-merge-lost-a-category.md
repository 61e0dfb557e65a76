# A merge in batches gave floats where one machine gives categories

Status: fixed

- **Found by:** random programs, with the sizes at which work is cut lowered
- **Showed as:** A plain column that Dask's `meta` calls categorical came out of a cut merge as floats.
- **Cause:** Dask's merge casts such a column, so each batch had the categories of its own values.
  Batches of unlike types were then widened to one.
- **Fix:** A merge whose batches differ in their categories is left whole.
- **Test:** `tests/batches/test_sources.py::test_a_column_that_only_its_meta_calls_categorical_is_joined_whole`
