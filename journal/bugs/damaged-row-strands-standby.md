# A damaged row at the leader silently kept every standby from catching up

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After the leader's next restart, no one could lead.
- **Cause:** The snapshot's error was lost in a task that was then cancelled.
- **Fix:** The row is repaired from the scheduler's state, from its last 32 MiB of writes, or from
  the joining standby's folder, and checked against the damaged row's own checksum or blob. One that
  none of those has is named in the log.
- **Cost:** 32 MiB of a leader's memory.
- **Test:** `tests/standby/test_order_of_starting.py::test_a_damaged_row_at_the_leader_is_repaired`
