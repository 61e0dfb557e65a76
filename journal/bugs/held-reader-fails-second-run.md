# A held run's shared lock fails its second run

Status: fixed

- **Found by:** an independent test of the fixes to held runs' locks
- **Showed as:** A task begins a SQLite transaction, reads, and means to write. Its worker is cut off
  in between. The second run fails with "database is locked", also when it is tried once more. With
  `begin immediate` it succeeds. So it did in 0.3, which let the first run go on beside it.
- **Cause:** `is_locked` in gate/locks.c passes over shared locks, so as to spare idle connections in
  WAL mode. In SQLite's default mode an open read has one too, and it keeps every writer out.
- **Fix:** Counting shared locks too was built, and undone: it [restarted tasks that had taken no lock](idle-lock-restarts-other-tasks.md)
  whenever the scheduler stalled. Now [a stall lapses no lease](../truces.md), so every run whose lease
  does lapse is killed, before the second starts.
- **Cost:** A worker that is frozen or wholly cut off for 4 s starts its tasks again, even if no
  second run had begun.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_transaction_that_has_only_read_does_not_fail_the_next_run`
