# A scheduler restart fails a call that makes an Optuna study in a database

Status: open

- **Found by:** the fix of [a related bug](study-in-a-database-fails-mid-call.md)
- **Showed as:** `create_study` raises `ClusterError` if the scheduler restarts in the middle of it. By the code, so do deleting a study, and adding or taking an enqueued trial.
- **Cause:** These calls can't be repeated, as nothing shows whose doing their outcome is.
- **Fix:** Not tried.
- **Cost:** none
- **Test:** `tests/libraries/test_optuna_calls.py::test_a_study_is_made_though_the_scheduler_restarts`
