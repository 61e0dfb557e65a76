# A worker's local directory did not exist

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `tempfile.mkdtemp(dir=get_worker().local_directory)` raised FileNotFoundError.
- **Cause:** Only an upload made the folder.
- **Fix:** Every task process makes it.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_the_local_directory_is_shared_and_shows_each_user_their_own_upload`
