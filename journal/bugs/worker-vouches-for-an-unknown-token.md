# A restore of a newer backup after an older one can bring back a revoked token

Status: fixed

- **Found by:** an independent test of the fixes to tokens after a second restore
- **Showed as:** Ann was added between two backups, and revoked after both. With no worker left, an operator restored the older, started a worker, ran `user trust`, and then restored the newer. Ann's token was accepted. If the older backup has no tokens, it takes no `user trust`. The last release accepts her too.
- **Cause:** `Names.compare` lets a worker [whose tokens were not suspended](second-restore-revives-tokens.md) vouch for all of the folder's, even those that it never knew.
- **Fix:** A memory that ends before the folder does, for the last scheduler that both know, vouches for nothing. Nor does one that never knew the backup's last scheduler.
- **Cost:** If a backup's last change reached no worker, its tokens wait for `user trust`.
- **Test:** `tests/core/test_restored.py::test_a_worker_vouches_for_no_token_that_it_never_knew`
