# A script that has no room anywhere is queued for ever

Status: fixed

- **Found by:** an independent test of the fixes to scripts, quotas and training
- **Showed as:** The script of a user past their `--kept-quota` stayed `queued`, with no reason, and `wait` did not return. So did one that only full workers could take. The release fails it with the cause.
- **Cause:** Every want of room was taken for one worker's refusal. No worker had been tried, so there was always another to turn to.
- **Fix:** It is retried only if its user, and some worker, have room.
- **Cost:** None.
- **Test:** `tests/core/test_submitted_scripts.py`
