# An idle connection to SQLite makes other tasks start again when the scheduler stalls

Status: fixed

- **Found by:** an independent test of the fixes to leases
- **Showed as:** A task reads a database in WAL mode and keeps the connection. The scheduler is
  frozen for 18 s during a later task in that process, which takes no lock. That task is killed and
  repeats its side effects. Before held runs were killed, it went on.
- **Cause:** `may_hold_locks` counts any lock of the process: also a shared one, and one that was
  there before the task began.
- **Fix:** Only an exclusive lock ends a held run.
  [Truces](../truces.md) have since replaced this.
- **Cost:** A cut-off run's shared lock stays, and can keep a writer out.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_connection_that_an_earlier_task_left_open_restarts_nothing`
