# The first `user add` ends Optuna storages that were given an object

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** The study's next task failed with `DataLost`.
- **Cause:** Once there are users, shared calls go to a new process, which Landlock confines.
- **Fix:** None yet. Keeping the old process for an operator's tasks would hand the cluster's token
  to anyone with the workers' one, and Landlock can't confine threads that are already running.
- **Test:** `tests/core/test_left_open.py`
