# A restore revives a token that was ended after the backup

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A leaked token was an operator's again, the running workers were refused, and
  nothing said why.
- **Cause:** The folder has the token, and nothing outside it was asked.
- **Fix:** The scheduler's machine keeps a note of each change, and a scheduler that starts there with
  an ended token takes the present one. Elsewhere, a restored scheduler tries its token on the
  backup's workers before it listens, and exits if they refuse it. With no worker left, it makes
  a new token, unless its operator has given it one. [The options](../tokens.md#after-a-restore).
- **Still open:** With no note and none of those workers, [an ended token in `SLACKWATER_TOKEN` is
  believed](restore-believes-an-ended-token-that-it-is-given.md).
- **Cost:** A restored scheduler starts up to 3 s later. One that made its own token, and has lost all
  its workers, has a new one.
- **Test:** `tests/cli/test_ended_tokens.py`
