# A second restore brings back revoked tokens

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** With no worker left, an operator restored one backup, started a new worker, and then restored another. A token that had been revoked after both was accepted again, with no notice.
- **Cause:** Any worker that had heard of the backup's last scheduler [ended the suspension](restore-without-workers-revives-tokens.md), even if all that it knew came from a backup.
- **Fix:** Workers remember whether a folder's tokens were suspended, and such a memory vouches for none.
- **Cost:** None.
- **Test:** `tests/core/test_restored.py::test_a_worker_that_only_knew_suspended_tokens_vouches_for_none`
