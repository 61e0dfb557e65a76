# `user add` straight after `user revoke` spares her actor

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** After `user revoke ann && user add ann`, her published actor went on running and
  answering in 3 tries of 8. A task that her variable held went on in 3 of 4.
- **Cause:** `RevokedWork.cycle` looks once a second, and only at `is_revoked`, which the new token
  makes false again.
- **Fix:** Whatever ends a revoked user's work asks `Keys.has_revoked`, which a new token does not
  undo. That covers actors, scripts, clients, and tasks that are fired or held by variables.
- **Test:**
  `tests/core/test_rights_that_return.py::test_her_actor_ends_though_she_gets_a_new_token_at_once`,
  `tests/core/test_revoked.py::test_a_prompt_new_token_spares_no_work_of_the_revoked_one`
