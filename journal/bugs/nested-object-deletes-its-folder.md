# An object deep within a result deletes its files too early

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A result holds, two or more levels down, an object whose `__del__` deletes a folder. Later tasks find the folder gone.
- **Cause:** Results are pickled and dropped, and only the top two levels are searched for such a `__del__`.
- **Fix:** The pickler notes the kinds of object that it meets, so such a `__del__` is found at any depth. It is known by the calls in its own code, such as `rmtree`, `unlink` or `os.remove`, and then tried in a fork.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_a_folder_that_a_nested_object_deletes`
