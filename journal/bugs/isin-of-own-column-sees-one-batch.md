# `isin` of a frame's own column saw only one batch, or one file

Status: fixed

- **Found by:** an independent test of the rewrites of Dask's graphs
- **Showed as:** 11 million orphans where there were 1,000. Two small files in one partition were wrong too.
- **Cause:** Every `Isin` counted as row by row, so its values were cut along with its rows.
- **Fix:** Its values must be a constant. Batches and files share [one table](../exact-operations.md).
- **Test:** `tests/batches/test_exact.py::test_what_once_depended_on_the_cap`, `tests/batches/test_exact.py::test_files_of_one_partition`
