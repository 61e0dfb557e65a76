# A scheduler restart fails a call that makes an Optuna study in a database

Status: fixed

- **Found by:** the fix of [a related bug](study-in-a-database-fails-mid-call.md)
- **Showed as:** `create_study` raises `ClusterError` if the scheduler restarts in the middle of it. By the code, so do deleting a study, and adding or taking an enqueued trial.
- **Cause:** These calls can't be repeated, as nothing shows whose doing their outcome is.
- **Fix:** The call looks at the database first. A study that is not there is made, or counts as deleted.
- **Cost:** A stated limit: if the study or the taken trial is there, or a trial was being enqueued, it may be another client's doing. Optuna records no caller, so the call raises.
- **Test:** `tests/libraries/test_optuna_calls.py::test_a_study_is_made_though_the_scheduler_restarts`
