# A sentinel is found only in the result that was loaded last

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** Of three gathered instances, only the last has `cell is MISSING`.
- **Cause:** Each load made another `object()`.
- **Fix:** A client's `object()` travels by name.
- **Cost:** Up to 10,000 of them for each client are never freed.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
