# An uploaded file was not in the local directory

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task that opened it there got FileNotFoundError.
- **Cause:** Uploads lay only in folders below it.
- **Fix:** Each name there is a link to the version of the process that opens it. A program that a task starts needs the link's `os.path.realpath`.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_the_local_directory_is_shared_and_shows_each_user_their_own_upload`
