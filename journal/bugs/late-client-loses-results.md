# A client that is late back after a scheduler restart loses results

Status: fixed

- **Found by:** the record checker
- **Showed as:** `ResultDiverged` for unseeded results, or for what was made from a cancelled or released one, after a scheduler kill in which no worker was lost.
- **Cause:** two things got ahead of the journal, and only a client that was back within a second made up for them. A client could be given a result whose task or checksum was not yet on disk; the next scheduler deleted the original as unknown. And a result was deleted before its release or cancellation was on disk; the next scheduler made it again, and had lost the last tasks that took it.
- **Fix:** a client hears of a result only once its checksum is on disk. If the disk is failing it still gets the values of stored tasks, but of no others. A result that a user gives up lingers until that is on disk.
- **Cost:** results of a running job wait for one write, as its last ones already did. Released results are deleted about 50 ms later, and not while the state disk takes no writes.
- **Test:** `tests/core/test_late_clients.py`
