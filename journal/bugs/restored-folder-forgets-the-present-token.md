# A restored folder forgets the present token at its next start

Status: open

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A backup from before a change of the token was restored with the present one, as the
  guide says. The scheduler was later restarted with the former one in its environment, which
  otherwise undoes no change. The former token worked again, the present one did not, and nothing was
  logged.
- **Cause:** `Keys.apply` lets a given token stand in for the folder's, and stores neither it nor
  that those have ended.
- **Fix:** None yet. Unlike [a restore without that token](restore-revives-ended-token.md), this
  one has all that it needs to know.
- **Test:**
  `tests/core/test_rights_that_return.py::test_the_token_that_a_restore_is_given_outlasts_a_restart`
