# A script's Enum changed in tasks

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Members' attributes were back at their defaults, and aliases and named combinations
  of flags were gone.
- **Cause:** cloudpickle defines an Enum again from its canonical members' names and values.
- **Fix:** Such an Enum's members are made without its constructor, under all their names, and are
  given their attributes (`serialization/enums.py`).
- **Cost:** None.
- **Test:** `tests/serialization/test_script_classes.py`, "enums have their attributes, aliases and
  combinations"
