# A thawed worker's stale task overwrote a finished file

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A worker was frozen in a `to_parquet` task. After the job had returned it thawed,
  wrote the file again, and was killed in the middle.
- **Cause:** Nothing fenced a worker that had been written off.
- **Fix:** The lease of [cut-off-writer-truncates-csv](cut-off-writer-truncates-csv.md). The guard
  may thaw later than the task, so each thread of a task process also has a timer on CLOCK_BOOTTIME,
  whose handler runs before any more of the task (`gate/lease.c`). A timer that sends SIGSTOP would
  not do, as SIGCONT discards it. Children look at the lease on SIGCONT.
- **Cost:** One more kernel timer for each thread. After a lapse, a sleep in C code may end early
  with EINTR.
- **Test:** `tests/cluster/test_fencing.py::test_a_thawed_run_leaves_its_successors_file_alone`
