# An object deep within a result deletes its files too early

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A result holds, two or more levels down, an object whose `__del__` deletes a folder. Later tasks find the folder gone.
- **Cause:** Results are pickled and dropped, and only the top two levels are searched for such a `__del__`.
- **Fix:** TemporaryDirectory and `weakref.finalize` are found at any depth. Searching every result for `__del__` would need the pickler's help.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_a_folder_that_a_nested_object_deletes`
