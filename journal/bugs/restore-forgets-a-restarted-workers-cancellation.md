# A restore runs a cancelled job if every worker has restarted

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, was cancelled after a backup. If all workers had restarted, it went on, fenced, after a restore.
- **Cause:** Only workers' memory had the cancellation.
- **Fix:** Workers note the last 64 in their spill folders, and a restored scheduler cancels again those that it lacks. [With no such folder](restore-forgets-unwitnessed-cancellation.md), nothing can tell.
- **Cost:** Once a job has been cancelled, a worker that stops with no results leaves an empty spill file and its notes in its `--spill-dir`, for the next one there.
- **Test:** `tests/cluster/test_restored_work.py::test_a_cancellation_since_the_backup_outlasts_its_workers_restart`
