# A user's task could read the cluster's token

Status: fixed

- **Found by:** running the cluster as its operator would
- **Showed as:** A task that listed its parents' environments got the token, and so an operator's rights. A new token then locked out every user.
- **Cause:** Workers held the operators' token, `/proc/PID/environ` keeps a process's first environment, and users' tokens were made from the same secret.
- **Fix:** Workers have a token of their own, and wipe it. Users' tokens have their own key, and their code beside the scheduler is confined. See [tokens](../tokens.md).
- **Test:** `tests/cli/test_tokens.py::test_a_users_code_finds_no_token`, `tests/core/test_access.py::test_what_was_made_from_the_former_token_lasts_only_for_its_holders`
