# Writes to a memory map within a joblib call's dict, closure or partial vanish

Status: open

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** the file stays all zeros, with no error. joblib's default backend fills it in all three cases.
- **Cause:** `client/joblib_backend.py:77` applies `as_shared` only to whole arguments, so any other map is pickled as a writable copy.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_nested_memmap_writes_vanish.py::test_writes_reach_the_callers_map`
