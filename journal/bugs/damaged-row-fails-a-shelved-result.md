# A damaged row failed a shelved result, although the leader had a whole copy

Status: fixed

- **Found by:** a review of the stated limits
- **Showed as:** With over 250,000 tasks on record, a small result that nothing needs is left only in the
  journal. If its row was damaged while the scheduler ran, whatever next took it got `DataLost`, even
  with standbys.
- **Cause:** It was read only from the leader's disk.
- **Fix:** A leader has a compressed copy of those rows in memory, and now reads that when the disk's is
  damaged. The row itself is repaired when a standby next joins, as before.
- **Limit:** A scheduler with no standbys has one copy, and the task may not run again, since it may have had
  effects. What needs the result fails with `DataLost`, which names the state folder.
- **Test:** `tests/runtime/test_scheduler.py::test_a_shelved_result_is_read_from_any_whole_row`
