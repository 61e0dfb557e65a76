# Batches that wait on disk are not held to `spill_limit`

Status: fixed

- **Found by:** an independent test of large partitions
- **Showed as:** A worker with a `spill_limit` of 64 MiB had 330 MB of spools in its spill folder. Answers were right.
- **Cause:** A spool is a nameless file that the task's process writes by itself. The worker neither grants nor counts its bytes. Only a full disk stops it.
- **Fix:** A task borrows disk from its worker, 8 MiB at a time, before it writes (`NeedDisk`). The worker counts that beside results and paged memory, until the task ends. A check in the task alone would not know what those take.
- **Test:** `tests/cluster/test_sick_disks.py::test_spools_keep_to_the_spill_limit`
