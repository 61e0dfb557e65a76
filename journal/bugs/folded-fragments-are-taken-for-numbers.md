# Reading 16 files or more through Arrow's file system could fail

Status: fixed

- **Found by:** random programs
- **Showed as:** `TypeError: int() argument must be...` in the client, from `to_delayed` or `to_csv` of `read_parquet(filesystem="arrow")` with no columns left out. No release had it.
- **Cause:** Dask has the files in an array of objects, and a folded layer cast every array to integers.
- **Fix:** `item` makes a list of any other array.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_many_files_through_arrows_file_system`
