# A restore runs a cancelled job if no worker remembers that

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, is cancelled after a backup.
  If all workers have restarted, it goes on, fenced, after a restore.
- **Cause:** Only workers' memory has the cancellation. A worker that lacks it may also join first.
- **Next step:** Keep cancellations in the spill folder, which leaves only the loss of every disk but the backup's.
- **Tried:** Having such jobs wait for `resume` until a witness is back works, and was undone. With no witness, a job that was cancelled looks just like one that was not, so all published work then waited, which is promised to go on.
- **Test:** the expected failure in `tests/core/test_restored.py`
