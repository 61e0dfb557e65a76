# A gang that can never fit waits for as long as anything is booked

Status: fixed

- **Found by:** an independent reading of the scheduler's core
- **Showed as:** Ranks stayed pending beside a running script, or a task with a resource.
- **Cause:** Any booking was taken to be in the gang's way.
- **Fix:** Only a booking of a resource that a rank wants counts.
- **Cost:** None.
- **Test:** `tests/core/test_reservations.py`
