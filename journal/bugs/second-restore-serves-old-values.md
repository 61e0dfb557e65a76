# A second restore serves old values and revoked tokens, though a worker saw them change

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Restore Monday's backup, restart the scheduler once, then restore Tuesday's.
  Datasets and variables that changed on Wednesday give Tuesday's values with no error, and a
  revoked token works again. The worker ran throughout.
- **Cause:** The first restored folder notes the worker's stamps as its own (`Names._withdraw`). At
  its next start `Stamps.merge` finds nothing in the original folder's stamps that this one lacks,
  and drops them. What is left has the first restore's `starts`, so `ahead_of` takes it for the
  older copy.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_second_restore_serves_old_values.py::test_a_newer_backup_is_still_known_to_be_old`
