# After a restore, only the workers that kept running have a later plugin

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Back up, register a plugin, and restore. One call gives 2 on a worker that kept
  running and 1 on a new one, with no error. The scheduler says that there is no such plugin.
- **Cause:** `Names._withdraw` marks only the files that the restored folder has, and workers keep
  the set-up of those that it lacks.
- **Fix:** A worker names its plugins when it calls, and those that changed after the backup give
  an error on every worker until they are registered again. The scheduler's welcome names its own,
  and the worker tears down any other, and takes the scheduler's version even if that is older.
- **Cost:** A start on another cluster's folder tears the plugins down, and the right folder sets
  them up again.
- **Test:**
  `tests/cluster/test_restoring.py::test_old_and_new_workers_agree_or_give_an_error`
