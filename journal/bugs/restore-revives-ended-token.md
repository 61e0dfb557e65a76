# With no worker left, a restore revives a token that was ended after the backup

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A leaked token was an operator's again, the running workers were refused, and
  nothing said why.
- **Cause:** The folder has the token, and a worker with a later one can't prove anything to it.
- **Fix:** In part. Workers keep the cluster's tokens, sealed with the folder's key to users' tokens. One that is refused calls again with a former token, and hands the seal over. The scheduler then takes the later token, even with no marker of a restore. The ended one works until that call, and for good if no worker from before the change is left and the present token is not given. Nothing then tells this restore from one whose token never changed. Refusing the backup's token after every restore would lock out the running workers of all the others. A notice with no secret in it would have ended the former token, but left operators and workers locked out.
- **Test:** `tests/cluster/test_restored_tokens.py` for the fix, and `tests/core/test_restored_rights.py::test_a_token_that_was_ended_after_the_backup_stays_ended_with_no_worker_left`
