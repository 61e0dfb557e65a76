# Shared categories lost a zero's sign, or refused to be united

Status: fixed, and never released

- **Found by:** an independent test of random shuffles of categories
- **Showed as:** `0.0` where one machine has `-0.0`. And `TypeError` where Dask succeeds, if the
  partitions' categories had different types and an earlier partition had a plain column.
- **Cause:** All sources' zeros were one entry. And I raised pandas' error myself, as I took it to be certain.
- **Fix:** A source with `-0.0` sends its own categories. Sources whose types differ become separate frames,
  which Dask's `concat` joins or refuses.
- **Test:** `tests/exchange/test_dictionaries.py::test_categories_that_pandas_would_not_only_append`
