# A script's Enum of dates can't reach a task

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `TypeError` in every task that took a member of `class Holiday(date, Enum)`.
- **Cause:** cloudpickle gives the base's constructor the member's value, which is a date.
- **Fix:** Members of dates, times and durations are made from their base's own pickle.
- **Cost:** None.
- **Test:** `tests/serialization/test_script_classes.py`, "enums of dates"
