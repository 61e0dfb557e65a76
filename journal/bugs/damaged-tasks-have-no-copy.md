# A damaged row of tasks at the leader can't be repaired if no standby has it

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The row is older than the last 32 MiB of writes, and the joining standby lacks it.
  The log names it, no standby catches up, and a restart is refused.
- **Cause:** Tasks, their facts, accounts and users are not kept in memory as they were written.
- **Fix:** Not tried. It needs the rows to be written anew from the tasks' records.
- **Cost:** none
- **Test:** `tests/standby/test_order_of_starting.py::test_a_damaged_row_at_the_leader_is_repaired`
