# Writes to a memory map within a joblib call's dict, closure or partial vanish

Status: fixed

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** the file stays all zeros, with no error. joblib's default backend fills it in all three cases.
- **Cause:** `client/joblib_backend.py` shared only maps that were whole arguments, so any other was pickled as a writable copy.
- **Fix:** Maps are found while a function or an argument is pickled, and put back on the worker (`client/shared_maps.py`). A worker that may not open the file, as another user's may not, now gets the read-only copy and no `PermissionError`.
- **Cost:** On other machines such a map is read-only. An object with a map in it is loaded for each call.
- **Test:** `tests/client/test_joblib_calls.py::test_writes_reach_the_callers_map`
