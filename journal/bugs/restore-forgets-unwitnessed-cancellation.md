# A restore runs a cancelled job if no worker remembers that

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A published job, or one that a connected client holds, is cancelled after a backup.
  If all workers have restarted, it goes on, fenced, after a restore.
- **Cause:** Only workers' memory has the cancellation. A worker that lacks it may also join first.
- **Next step:** Keep stamps in the spill folder, or have such jobs wait for `resume` until a
  witness is back, as tokens do.
- **Test:** the expected failure in `tests/core/test_restored.py`
