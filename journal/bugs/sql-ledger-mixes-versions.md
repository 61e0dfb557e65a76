# `to_sql` keeps a lost run's rows, though their partition is made anew

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A persisted frame with random ids was written with `to_sql` and `to_parquet`, and a worker was cut off as it inserted. Both returned, and 100,000 of the table's 800,000 ids were in neither the frame nor the files.
- **Cause:** The run committed but was never reported, so its input could come out differently. The next run found the ledger's row, and compared nothing.
- **Fix:** The ledger has a digest of each partition, and a run that is given other rows fails, naming the partition.
- **Cost:** Each partition is hashed, and takes a second row in the ledger. A job whose frame differs each time now fails after that fault, even if nothing else used the frame. So does one that differs only in what is not written, such as its `attrs`.
- **Test:** `tests/libraries/test_appending.py::test_a_step_that_is_given_other_rows_than_it_committed_fails`
