# A failed job published cut-short objects

Status: fixed

- **Found by:** moving real work from Dask, in 0.4
- **Showed as:** One partition raised and the script ended. The other writers' objects in S3 read
  cleanly, with a quarter of their rows.
- **Cause:** They were interrupted by an exception, and closing such a file commits it.
- **Fix:** A stopped run [finishes or is killed](../stopping.md).
- **Cost:** A cancelled task's `finally` blocks don't run.
- **Test:** `tests/cluster/test_stopping.py::test_a_stopped_run_commits_nothing`
