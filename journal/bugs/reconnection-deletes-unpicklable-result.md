# A reconnection deletes a result that can't be pickled

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A worker called again while the scheduler took its first link for open. Its results that stay in their processes were deleted and made again, which gives `ResultDiverged` if anything made from them has been delivered.
- **Cause:** `Claims._judge` took the new connection for another worker with the same stub.
- **Fix:** It compares the workers' processes.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_a_result_that_stays_in_its_process_is_kept`
