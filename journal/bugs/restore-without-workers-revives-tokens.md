# A restore with no worker left brings back revoked tokens and replaced values

Status: open

- **Found by:** reasoning about the fixes to restores, and then an independent test of them
- **Showed as:** A token that was revoked after the backup is accepted again, with no notice. By
  the same cause, replaced datasets, variables and uploads have their earlier values.
- **Cause:** Only running workers remember which names have changed. The file `restored` says that
  the folder is old, but not what it lacks.
- **Fix:** None tried. Workers could keep their stamps in their spill folders, and the store could
  keep them too.
- **Test:** `tests/core/test_restored.py::test_a_revocation_outlasts_a_restore_with_no_worker_left`
