# A task misses an edit to a class's large table

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** The script changes an item of a class's long list. A task that takes an earlier instance sees the old item.
- **Cause:** Data that was slow to hash was compared by identity.
- **Fix:** It is [always hashed](../script-classes.md#large-data).
- **Cost:** That hash, for each call on a future that may hold the class.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
