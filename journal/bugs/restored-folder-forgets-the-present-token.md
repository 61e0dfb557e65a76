# A restored folder forgets the present token at its next start

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A backup from before a change of the token was restored with the present one, as the
  guide says. The scheduler was later restarted with the former one in its environment, which
  otherwise undoes no change. The former token worked again, the present one did not, and nothing was
  logged.
- **Cause:** `Keys.apply` lets a given token stand in for the folder's, and stores neither it nor
  that those have ended.
- **Fix:** The folder keeps digests of the tokens that it is given. After a restore, the first one that
  the backup never had is stored, and ends all of those, at that start or a later one. A token that
  the scheduler made for itself ends none. A mistyped one does, so the log says to restore again. A
  backup from 0.5 whose token was never changed has no digest, so nothing can be ended there.
- **Test:**
  `tests/core/test_rights_that_return.py::test_the_token_that_a_restore_is_given_outlasts_a_restart`
