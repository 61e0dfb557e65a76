# An abandoned job's writer replaced the next job's file

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After Ctrl-C or a failed partition, a corrected `to_parquet` returned, and one of
  its files later got the first job's rows.
- **Cause:** A task that was no longer needed was left to finish, with the writer fused into it.
- **Fix:** One of Dask's writers is then stopped as if cancelled, unless it is `once` or a second
  run. Users' own functions still finish.
- **Cost:** Its process is killed, and a `retry` starts it again.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_failed_jobs_writer_does_not_write_later`
