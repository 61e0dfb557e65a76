# A frozen scheduler makes running tasks start again

Status: fixed

- **Found by:** an independent test of the fixes to leases
- **Showed as:** The scheduler alone is frozen for 16 s. Each running task that has a socket is killed
  and starts again, though no second run exists. An event loop or a client of the cluster is enough.
  Rows are appended twice. A task that had taken a value from a queue takes another, or waits for
  ever. Before held runs were killed, these tasks went on.
- **Cause:** A frozen scheduler neither speaks nor refuses calls, so the worker grants no reprieve,
  and `may_hold_locks` counts any second socket, even one of a pair within the process.
- **Fix:** Only a file lock ends a held run. A connection told nothing: every event loop has one,
  and ending the run frees no server's transaction if the machine is cut off from that server too.
  [Truces](../truces.md) have since replaced this.
- **Cost:** A worker can't tell a frozen scheduler from a cut, so a task with a file lock still
  starts again after 13.5 s of either.
- **Test:** `tests/cluster/test_held_tasks.py`
