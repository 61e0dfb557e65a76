# More of a user's functions ran at once than there were slots

Status: fixed

- **Found by:** timing a function that follows a read from S3, and waits for an `Event`
- **Showed as:** seven ran at once on two slots.
- **Cause:** a task that waited for a lock or an event did not count as running, so readers took its
  slot one after another. When the event was set, all of them went on.
- **Fix:** Such a task keeps its slot. If it is waiting for a reader, that one
  [starts again](lent-slot-never-comes-back.md).
- **Cost:** tasks that wait for a reader's event can fill every slot, as they can for any queued task's.
- **Test:** `tests/core/test_lending.py::test_it_starts_again_if_the_borrower_waits_for_a_lock_and_its_group_lends_no_more`
