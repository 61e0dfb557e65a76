# A client reconnects with the token that the variable has by then

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A program set `SLACKWATER_TOKEN` before each of its clients, for two users. After a takeover or a restart of the scheduler, the first client got `SessionLost`, which blamed an old state folder. Its later jobs were the other user's. Passing `token=` avoids it.
- **Cause:** `_connect` (`client/session/link.py`) calls `find_token` at every reconnection, and does not keep the variable's token once that has worked.
- **Fix:** A client reads the variable once, as it is made. A local scheduler's published token is still looked up each time.
- **Test:** `tests/cluster/test_accounts_and_tokens.py::test_a_client_reconnects_with_the_token_that_it_began_with`
