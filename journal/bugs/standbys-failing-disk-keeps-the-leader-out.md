# A standby with a failing disk kept a sound leader out

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** The restarted leader waited for ever for a standby that was running.
- **Cause:** The standby tested its disk before it campaigned, and answered no roll call meanwhile.
- **Fix:** That test runs in the background.
- **Test:** `tests/standby/test_doubt.py`
