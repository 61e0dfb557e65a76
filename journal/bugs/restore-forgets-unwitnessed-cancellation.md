# A restore runs a cancelled job if no worker remembers that

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, is cancelled after a backup.
  If all workers have restarted, it goes on, fenced, after a restore.
- **Cause:** Only workers' memory has the cancellation. A worker that lacks it may also join first.
- **Fix:** After a restore, unfinished work goes on unasked only once a worker is back that knows every cancellation since the backup. Until then it waits for `resume`. A worker that has had to forget later stamps is no such witness, nor is one that only saw the jobs wait. With the folder and every worker gone, a backup after which a job was cancelled is the same bytes as one after which it was not, so only a person can say.
- **Cost:** With no witness, published and held jobs need `slackwater resume`, as fired ones do. One more field in state folder 6, `StoredFolder.doubts_jobs`.
- **Test:** `tests/core/test_restored.py::test_published_work_waits_for_a_worker_that_knows_what_was_cancelled`, and the two after it
