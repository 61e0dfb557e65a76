# A restore runs a cancelled job if no worker or spill folder remembers that

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, is cancelled after a backup. After a restore it goes on, fenced, until a worker joins that has kept running or has [its former spill folder](restore-forgets-a-restarted-workers-cancellation.md). If none does, it runs to its end.
- **Cause:** Nothing that the scheduler can reach has the cancellation.
- **No fix is possible:** The backup and the new workers are then exactly what they would be had nobody cancelled the job, and in that case published work is promised to go on. A scheduler must do the same in both. Nor can it wait for a witness, as one that is late looks like one that is gone.
- **Tried:** Having such jobs wait for `resume` until a witness is back works, and was undone, since all published work then waited.
- **Test:** the expected failure in `tests/core/test_restored.py`
