# A script's dataclass had no required fields in tasks

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `field.default is MISSING` was false, so incomplete records passed a check.
- **Cause:** The class's fields held a copy of `dataclasses.MISSING`.
- **Fix:** That module's sentinels go by name.
- **Cost:** None.
- **Test:** `tests/serialization/test_script_classes.py`, "a dataclass's required fields are known"
