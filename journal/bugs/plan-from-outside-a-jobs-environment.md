# A collection from outside `job_environment` is planned on one store and read from another

Status: fixed

- **Found by:** reading the fix for [a job that cleared the client's store](overwrite-clears-the-clients-store.md)
- **Showed as:** A frame was built outside the block, and computed inside one that names another
  endpoint. It had the rows of only those of the job's files whose names the client's store has.
  A lazy `overwrite=True` from outside likewise clears one store and writes the other.
- **Cause:** A file system that names no endpoint takes it from the process that loads it.
- **Fix:** Such a graph is refused as it is submitted. Only jobs with `AWS_` or `FSSPEC_` variables
  pay for the look.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_graph_from_outside_the_block_is_refused`
