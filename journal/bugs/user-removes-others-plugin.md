# A plain user could replace or unregister another's plugin

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A third user's tasks silently changed their answer.
- **Cause:** Uploads had no check of their owner, and a plugin's newest version is everyone's.
- **Fix:** Only its owner or an operator changes a registered plugin.
- **Cost:** None.
- **Test:** `tests/core/test_owners.py`
