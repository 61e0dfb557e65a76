# A thawed worker's stale task inserted its rows after `to_sql` had returned

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The table was right when the job returned, and had 100 rows too many once the
  frozen worker thawed.
- **Cause:** Nothing fenced a worker that had been written off.
- **Fix:** As for [thawed-writer-corrupts-parquet](thawed-writer-corrupts-parquet.md). An insert
  that was committed before the freeze is still repeated by the second run, before the job returns.
- **Cost:** As there.
- **Test:** `tests/cluster/test_fencing.py::test_a_thawed_run_leaves_its_successors_file_alone`
