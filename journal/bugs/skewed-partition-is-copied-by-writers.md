# `to_json` and `partition_on` fail on a skewed partition

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError`, where one machine with more memory writes the files.
- **Cause:** The merged partition is put together in files, but these writers copy all of it in
  memory.
- **Fix:** Not tried yet. It needs a writer for each format that takes slices and gives Dask's
  bytes.
- **Cost:** None.
- **Test:** `tests/exchange/test_skew.py::test_a_skewed_merge_is_written_as_json`
