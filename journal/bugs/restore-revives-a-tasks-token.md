# A restore revives the token of a revoked user's task

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A user with a published dataset was revoked after the backup, which was restored
  with no worker left. Her own token was suspended, but one that her task had saved ran new tasks
  and read another user's dataset.
- **Cause:** For a task's token, `Clients.accepts` does not ask whether its user is suspended.
- **Fix:** A task's token is refused for as long as its user's own is suspended.
- **Test:**
  `tests/core/test_rights_that_return.py::test_a_restore_suspends_the_tokens_of_a_users_tasks_too`
