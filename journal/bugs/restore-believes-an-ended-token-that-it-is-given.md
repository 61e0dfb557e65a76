# A restore with no witness believes an ended token in `SLACKWATER_TOKEN`

Status: open

- **Found by:** an independent review of [the fix for ended tokens](restore-revives-ended-token.md)
- **Showed as:** A token is changed after a backup. The backup is restored on another machine, or after a reboot,
  with none of its workers left, and `SLACKWATER_TOKEN` still has the former token. That is an
  operator's again. The log says only to check it.
- **Cause:** Every byte that the scheduler can see is the same as if the token had never changed.
- **Fix:** None. Only refusing the backup's token after every such restore would end it, and then each
  cluster whose token never changed would need [a new one on every machine](../tokens.md#after-a-restore).
  Put the present token in the variable, or a new one.
- **Test:** `tests/cli/test_ended_tokens.py::test_an_ended_token_in_the_environment_stays_ended_with_no_witness`
