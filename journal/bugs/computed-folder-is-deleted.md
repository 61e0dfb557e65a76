# A `TemporaryDirectory` that `compute` returns is already deleted

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** The script has the object, and its folder is gone a moment later.
- **Cause:** The result was released once its copy had been fetched.
- **Fix:** The copy holds the result.
- **Cost:** The result stays in its process for as long.
- **Test:** `tests/cluster/test_finalisers.py::test_a_clients_copy_keeps_its_folder_until_it_is_dropped`
