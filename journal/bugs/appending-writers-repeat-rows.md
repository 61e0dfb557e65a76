# Dask's writers that append repeat rows when their task runs again

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A worker is killed while `to_csv(mode="a")` writes a partition, and the file has
  some rows twice. By their code, the same holds for `to_sql`, `to_hdf` into one key, and
  `to_csv(single_file=True)` to a zip archive or to storage that is not a mounted file system.
- **Cause:** The second run can't tell what the first one added.
- **Fix:** Giving each partition a position, as for [a new file](single-csv-repeats-rows.md), was
  rejected: two jobs that append to one file at once would overwrite each other's rows.
- **Cost:** none
- **Test:** `tests/libraries/test_single_csv.py::test_a_killed_writer_repeats_no_rows[a]`
