# A restore revives a revoked user's work

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The token was revoked again, but the fired job ran, and a second `user revoke` did
  not stop it.
- **Cause:** `Names._withdraw` wrote the revoked row itself, and work was stopped only for a user
  who had a token.
- **Fix:** Every revocation goes through `Names.set_user`, which stops the work.
- **Cost:** A user whose token was only replaced since the backup loses their fired work too.
- **Test:**
  `tests/core/test_restored.py::test_a_revocation_that_a_worker_remembers_ends_the_users_fired_work`
