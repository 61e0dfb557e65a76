# Files that were updated in place got the update twice

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** `read_parquet(p)`, plus one, `to_parquet(p)` added two to some partitions after a
  kill. So did CSV.
- **Cause:** A worker died between renaming its draft and reporting it. The second run read the new file.
- **Fix:** `graph/updates` makes a writer of files `once` if a task that leads to such writers is
  given the path that it replaces. A path that a user's function makes up is not seen, nor is a read
  in an earlier `persist`.
- **Cost:** Such a job fails with its worker, and refuses `retries`. The client looks once through
  the arguments of a graph that writes files.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_an_update_of_files_in_place_runs_once`
