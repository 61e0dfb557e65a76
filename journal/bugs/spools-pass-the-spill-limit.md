# Batches that wait on disk are not held to `spill_limit`

Status: open

- **Found by:** an independent test of large partitions
- **Showed as:** A worker with a `spill_limit` of 64 MiB had 330 MB of spools in its spill folder. Answers were right.
- **Cause:** A spool is a nameless file that the task's process writes by itself. The worker neither grants nor counts its bytes. Only a full disk stops it.
- **Fix:** None yet. Next: have a task ask its worker for disk as it does for memory, and count that beside results and paged memory. A check in the task alone would not know what those take.
- **Way round:** A spill folder on a file system of its own, or with a quota.
- **Test:** `tests/cluster/test_sick_disks.py::test_spools_keep_to_the_spill_limit`
