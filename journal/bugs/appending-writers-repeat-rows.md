# Dask's writers that append repeated rows when their task ran again

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A worker was killed while `to_csv(mode="a")` or `to_sql` wrote a partition, and some
  rows were there twice. So it was with `to_hdf` into one key, and with
  `to_csv(single_file=True)` to a zip archive or an object store.
- **Cause:** The second run could not tell what the first one had added.
- **Fix:** Each has [a commit that can be repeated](../writers.md#commits-that-can-be-repeated). Where
  the target can't help, as in a pipe or another database than PostgreSQL or SQLite, the tasks are
  `once`, and fail by name.
- **Cost:** A ledger table, or writing the rows twice. `to_hdf` copies the file that it adds to.
- **Test:** `tests/libraries/test_killed_writers.py`, `tests/libraries/test_appending.py`
