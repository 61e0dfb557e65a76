# A result's folder was deleted while tasks still needed it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task returned a TemporaryDirectory, and later tasks found no files.
- **Cause:** The result was pickled and the original dropped, which ran its finaliser.
- **Fix:** A result whose finaliser deletes files stays in its process until it is released. Clients get a copy.
- **Cost:** Its consumers run in that process, and can't take two such results from different workers.
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_its_folder_until_it_is_released`
