# A shuffle of saved blocks waits for its team's workers for ever

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** After a team's only worker was lost, a retried shuffle stayed pending past `environment_timeout`, with no warning.
- **Cause:** An exchange that waits for workers to fetch its blocks is not runnable, and only runnable work started the timeout.
- **Fix:** Such an exchange starts the timeout too, and fails at its end.
- **Cost:** A look at the blocks of such exchanges, at each review of the environments.
- **Test:** `test_an_exchange_of_saved_blocks_does_not_wait_for_its_team_for_ever` in `tests/core/test_environments.py`
