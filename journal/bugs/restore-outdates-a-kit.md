# A restore takes a job's kit for an outdated upload

Status: fixed

- **Found by:** the work on [a job's edition](../a-job-carries-its-modules.md)
- **Showed as:** More names had changed since the backup than workers remember, and a job in the backup had variables or packages. The scheduler raised as the first worker came back.
- **Cause:** `Names._withdraw` replaced every file that no worker vouched for with a stand-in, and a kit's stand-in can't be decoded.
- **Fix:** Kits are left out, as none is ever replaced.
- **Test:** `tests/core/test_restored_rights.py::test_a_kit_outlives_a_restore_after_more_changes_than_workers_remember`
