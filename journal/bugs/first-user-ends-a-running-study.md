# The first `user add` ends Optuna storages that are in memory

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The study's next task failed with `DataLost`.
- **Cause:** Once there are users, shared calls go to a new process, which Landlock confines.
- **Fix:** An `InMemoryStorage` needs no files, so it is in the confined process from the start.
  [Other objects](first-user-ends-a-study-in-files.md) are not.
- **Test:** `tests/libraries/test_optuna_calls.py::test_a_study_outlasts_the_first_user`
