# A folder with only a history of jobs was overwritten by a standby

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** It was not refused as another cluster's.
- **Cause:** The history's shelves did not count as data.
- **Fix:** They do, and so does what a standby has copied since it started.
- **Cost:** none
- **Test:** `tests/standby/test_founding.py::test_a_folder_with_only_a_history_is_not_overwritten`
