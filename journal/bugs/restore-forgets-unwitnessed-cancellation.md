# A restore runs a cancelled job if no worker or spill folder remembers that

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, is cancelled after a backup. After a restore it goes on, fenced, until a worker joins that has kept running or has [its former spill folder](restore-forgets-a-restarted-workers-cancellation.md). If none does, it runs to its end.
- **Cause:** Nothing that the scheduler can reach has the cancellation.
- **Fix:** All restored work waits for `slackwater resume`. The backup and the new workers are exactly what they would be had nobody cancelled the job, so no rule could let only the right jobs go on. Nor can a scheduler wait for a witness, as one that is late looks like one that is gone.
- **Cost:** Published work, and that of a client which reconnects, no longer goes on by itself. A first try at this fix was undone for that reason. But a restore is rare, an operator is at hand, and the rules that chose which work went on could then be deleted.
- **Test:** `tests/core/test_restored.py::test_a_cancellation_since_the_backup_holds_for_published_work`
