# A download mixed two versions of an object

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `get_file` in a task gave 50 MiB of the old one and 10 of the new.
- **Cause:** s3fs pins no version when it downloads in ranges.
- **Fix:** The answers of one `get_file` or `cat_file` are compared, and it raises `FileExpired` if
  they are of two versions. No request is changed.
- **Test:** `tests/objects/test_readers.py::test_a_users_own_download_never_mixes_two_versions`
