# A join with `value_counts(dropna=False)` repeated rows

Status: fixed

- **Found by:** an independent test of the rewrites of Dask's graphs
- **Showed as:** 75,025 rows for 60,000 with pandas 2.2, in a user's own function. With 3.1, `None` matched where pandas does not match it.
- **Cause:** Every merge in a task was given its rows by our index, which took a `MultiIndex` of one level for a flat one.
- **Fix:** Only Dask's merge steps use the index, and never for a `MultiIndex`.
- **Cost:** A large merge inside a user's function takes pandas' own time again: 2 to 4 times as long.
- **Test:** `tests/lookups/test_against_pandas.py::test_a_multiindex_of_one_level_with_a_null_label`
