# Optuna's `load_if_exists=True` raises `DataLost`, and after any refused call a study silently misses a result

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** With `DaskStorage()` and no fault, `create_study(..., load_if_exists=True)` of an existing study raised `DataLost`, as did later calls. If another storage object wrote first, nothing was raised: one entry was skipped, and `best_value` stayed at 2.0 after a trial had given 1.0.
- **Cause:** Optuna's journal appends an entry, reads it back, and only then raises, as with `DuplicatedStudyError`. The call runs under `in_thread` (`_StorageClient._call` in `bridge/optuna.py`), which takes any exception to mean that the caller missed the result, so `_Shared._do` (`client/coordination.py`) undoes the `Append`. Whoever has read that entry is then one place too far on.
- **Fix:** An entry of a `Log` is never taken back, whatever becomes of the call.
- **Cost:** none
- **Test:** `tests/libraries/test_optuna_calls.py::test_no_trial_is_missed_after_a_refused_call`
