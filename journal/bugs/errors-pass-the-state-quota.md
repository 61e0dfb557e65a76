# One user's exceptions fill the state disk, and stop everyone

Status: fixed

- **Found by:** an independent test of the system's limits
- **Showed as:** 300 `UnicodeDecodeError`s of 1 MiB filled a disk of 150 MiB, past a quota of 20. No task of any user was sent.
- **Cause:** Each failure was journalled whole, and charged to no one.
- **Fix:** Failures are charged until their tasks are forgotten, and are fitted to what their user has left: whole, shortened, or only their text.
- **Test:** `tests/core/test_failure_quota.py`
