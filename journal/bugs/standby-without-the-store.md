# A standby without the store counts as protection, and exits at the takeover

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A standby with no `--store` was shown as in step. When the leader died it exited, and
  nobody led.
- **Cause:** Its store was compared with the state folder's only once it led.
- **Fix:** A standby makes that check as soon as the leader has a whole object in a store of another
  URL, and exits if it fails.
- **Cost:** None. While the store is empty such a standby stays, since it could lead, so the store can
  still be changed one scheduler at a time.
- **Test:** `tests/standby/test_store.py`
