# A restored writer put old rows over a later job's

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After a restore, half of the output of `to_parquet`, `to_csv` and `to_zarr` was an
  earlier job's, with no error.
- **Cause:** Those writers lift the fence if their last run left no stamps, and a restored task
  never has any.
- **Fix:** Its stamps begin with `IN_DOUBT`, under which `writes.rewriting` lifts nothing.
- **Cost:** A restored job that replaces older files, or shares a Zarr chunk between tasks, fails
  until it is retried.
- **Test:** `tests/cluster/test_fenced_children.py`
