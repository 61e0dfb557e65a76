# A worker with no results says that it has lost some

Status: fixed

- **Found by:** an independent test of [the fix that notes cancellations](restore-forgets-a-restarted-workers-cancellation.md)
- **Showed as:** A job had been cancelled, and an empty worker's spill folder was removed. On SIGTERM it logged "stopping with results lost", and exited with 3.
- **Cause:** `SpillFile.close` took any reason to keep the file for a result.
- **Fix:** It tells the two apart.
- **Cost:** None.
- **Test:** `tests/runtime/test_spill.py::test_a_removed_file_with_only_cancellations_has_lost_no_results`
