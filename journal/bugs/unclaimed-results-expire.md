# Results that a wrong state folder did not know were deleted after an hour

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A mistake made at night cost them by the morning.
- **Cause:** Workers kept them for a fixed time.
- **Fix:** They stay until something else needs their room.
- **Cost:** After a deliberate fresh start, `status` mentions them until then.
- **Test:**
  `tests/core/test_store.py::test_unclaimed_copies_are_kept_however_long_the_mistake_lasts`
