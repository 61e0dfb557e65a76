# Ranks stay failed through a retry, and start unasked at a restart

Status: fixed

- **Found by:** an independent test of the scheduler's core
- **Showed as:** Ranks failed with their input. `retry` ran the input alone, and the next restart ran the ranks.
- **Cause:** A rank's inherited failure was not journalled, and `retry` passed over ranks.
- **Fix:** That failure is journalled. `retry` starts a gang if it is given all its ranks and none has begun.
- **Cost:** None.
- **Test:** `tests/core/test_gangs.py`
