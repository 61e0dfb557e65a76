# A frame ran the old code, or kept its old divisions, after a new upload

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** The same cell gave the old scores while its first frame was alive, and an unsorted frame once that was gone.
- **Cause:** Dask remembers expressions and divisions by name, and a module's function has the same name in every version.
- **Fix:** Both are kept apart for each upload, and each reload of one of the user's modules.
- **Test:** `tests/recall/test_versions.py::test_a_frame_is_sorted_by_the_new_code`
