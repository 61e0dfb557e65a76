# A restore revives a token that was ended after the backup

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A leaked token was an operator's again, the running workers were refused, and
  nothing said why.
- **Cause:** The folder has the token, and a worker with a later one can't prove anything to it.
- **Fix:** In part. A change that was under way in the backup is finished, and the log and the guide
  say to start with the present token. If the scheduler is started without it, the backup's token
  still works.
- **Tried and undone:** Workers kept the cluster's tokens, sealed with the folder's key to users'
  tokens, and handed the seal to a scheduler that proved only an ended token. A restored scheduler
  then took the present token, and its workers came back. But a backup has both the ended token and
  that key, and nothing tells its rightful holder from another. So whoever had an old backup could
  get the present operator's token, by answering at the scheduler's address or from a worker's
  memory. A change of token is the remedy for such a leak, and workers had never held an operator's
  token. That needed no restore, so it was worse than this bug.
- **Other options:** Refusing the backup's token after every restore would lock out the running
  workers of clusters whose token never changed. A worker's notice with no secret in it would end
  the former token, but leave operators and workers locked out until the present one is given.
- **Test:**
  `tests/core/test_restored_rights.py::test_a_token_that_was_ended_after_the_backup_stays_ended`
