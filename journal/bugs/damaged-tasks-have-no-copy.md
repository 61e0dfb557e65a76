# A damaged row of tasks at the leader can't be repaired if no standby has it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The row is older than the last 32 MiB of writes, and the joining standby lacks it.
  The log names it, no standby catches up, and a restart is refused.
- **Cause:** Tasks, their facts, accounts and users are not kept in memory as they were written.
- **Fix:** With standbys, every scheduler keeps a compressed copy of the journal's live rows in
  memory, from the moment that it reads or is sent them. That replaces the copy of the last 32 MiB
  of writes. Writing the rows anew from the tasks' records was turned down: a batch outlives some of
  its tasks, and a repair is believed only if it matches the row's checksum.
- **Cost:** With standbys, memory in each scheduler: 74 bytes a task for a `map` of 30,000 calls, a
  third of their size on disk. Arguments that don't compress are kept twice.
- **Test:** `tests/standby/test_order_of_starting.py::test_a_damaged_row_at_the_leader_is_repaired`
