# A fetched instance stops sharing an object with its class, or with another class

Status: open

- **Found by:** an independent test of the fixes for [a class's data](result-rewinds-its-class.md) and [globals](result-cuts-methods-off-from-globals.md)
- **Showed as:** A result holds a member of its script's registry, to which the script added after the submit. The member is then unequal to the registry's. Also, two classes no longer share a global once a task has changed another global that only `__init__` or `__call__` names. Both worked before those fixes.
- **Cause:** `set_attributes` in `serialization/class_data.py` keeps the client's data though the result shares objects with its copy. Its `others` leaves out all names with double underscores, methods included.
- **Fix:** not tried. For the second, `others` could keep the methods.
- **Cost:** none
- **Test:** `tests/found/test_fetched_instance_loses_shared_objects.py`
