# A restore revives a token that was ended after the backup

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A leaked token was an operator's again, the running workers were refused, and
  nothing said why.
- **Cause:** The folder has the token, and a worker with a later one can't prove anything to it.
- **Fix:** In part. A change that was under way in the backup is finished, and the log and the guide
  say to start with the present token. If the scheduler is started without it, the backup's token
  still works.
- **Test:**
  `tests/core/test_restored_rights.py::test_a_token_that_was_ended_after_the_backup_stays_ended`
