# A restore undoes `user set`

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A user's `--max-slots` was lowered from 5 to 1 after the backup. After the restore
  it was 5 again, though the workers had kept running. Only the scheduler's log warned of it. Quotas,
  weights and minimums are in the same row.
- **Cause:** `Names.set_user` left a stamp with the workers only if the user's token changed.
- **Fix:** A change of limits is stamped too, and that user's token waits for `user trust`. A user with no token can take any name, so those limits are only warned of.
- **Test:**
  `tests/core/test_rights_that_return.py::test_a_limit_that_was_set_after_the_backup_holds_or_its_user_waits`
