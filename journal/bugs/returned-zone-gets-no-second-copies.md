# A zone that came back got no second copies

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After one zone's workers had been restarted, a dataset was lost with the other
  zone.
- **Cause:** `Safeguard` forgot a result once it was safe, though the domains can change under it.
- **Fix:** `Rounds` goes round all copies, 1,000 a cycle, and shows `Safeguard` those that are in
  one domain. A round begins 5 s after the last, or at once when the domains change.
- **Test:** `tests/core/test_copies_apart.py`
