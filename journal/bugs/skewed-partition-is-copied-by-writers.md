# `to_json` and `partition_on` fail on a skewed partition

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError`, where one machine with more memory writes the files.
- **Cause:** The merged partition is put together in files, but these writers copy all of it in
  memory.
- **Fix:** `to_json` writes a frame's lines of records a slice at a time. For `partition_on`, a large
  partition is first put in the order of its groups, in files, so that pandas has nothing to copy
  (`dask_compat/exchanges/writers.py`). The bytes are Dask's. JSON's other forms are still one string.
  `to_json` makes its graph at once, so it also looks at the scheduler in its `compute_kwargs`.
- **Cost:** With `partition_on`, a partition over an eighth of the cap is written to the spill folder once more.
- **Test:** `tests/exchange/test_skew.py::test_a_skewed_merge_is_written_as_json`,
  `test_a_skewed_merge_is_written_as_json_by_a_scheduler_that_is_passed`,
  `test_a_skewed_merge_is_written_in_folders`, `tests/exchange/test_writers.py`
