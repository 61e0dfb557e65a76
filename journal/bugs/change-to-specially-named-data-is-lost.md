# A task's change to `__registry__` is lost with no error

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A task filled `Model.__registry__` and returned an instance, which found it empty. Version 0.4 carried it.
- **Cause:** A name with double underscores at both ends counted as data only if it held a number or text.
- **Fix:** It also counts if it holds a dict, list, set or `None`, and a method of the class names it.
- **Cost:** none
- **Test:** `tests/serialization/test_class_changes.py`, "data may have a name like a special method's"
