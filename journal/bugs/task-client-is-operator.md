# `Client(address)` in a task was an operator

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A user's task unpublished another's dataset.
- **Cause:** It found the token file that the scheduler publishes for its machine.
- **Fix:** For its own cluster's port, it uses the task's token.
- **Cost:** None.
- **Test:** `tests/cli/test_own_tokens.py::test_a_client_that_a_task_opens_is_its_users`
