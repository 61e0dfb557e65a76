# A task runs again after its result was delivered

Status: fixed

- **Found by:** an independent test of the promises, under faults
- **Showed as:** `result()` returned from a leader that was cut off from etcd, or whose disk was full. Its successor ran the task again, and doubled its rows.
- **Cause:** Results and errors stopped waiting for the journal when it had an error, or had hung for 10 s. Only a job's first error waited at all. One flag meant both that the disk fails and that a standby may be leading.
- **Fix:** Every result and error waits until it is on record. Leases that are not on record are granted only by a scheduler that is sure to lead. The simulator checks each end that a client is told against the rows on disk.
- **Cost:** Nothing is delivered while the journal fails. A job's later errors wait for one write.
- **Test:** `tests/core/test_on_record.py::test_no_result_or_error_is_told_until_it_is_on_record`
