# A task process that read footers could no longer use a client

Status: fixed

- **Found by:** random programs, whose runner imported the planner of Parquet reads before Dask's dataframes
- **Showed as:** `UnknownVersion`, naming a circular import, in every later call of a client in that process. No result was wrong.
- **Cause:** A task that reads footers names the planner. In a process that already had a client, importing it imported Dask's dataframes, whose hook called the planner half way through its import.
- **Fix:** The planner is installed once both imports have ended.
- **Cost:** none
- **Test:** `tests/objects/test_names.py::test_a_process_with_a_client_may_meet_the_planner_before_dasks_dataframes`
