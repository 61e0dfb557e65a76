# The client looked up a file system's options as objects

Status: fixed

- **Found by:** reading the fix for [S3's](s3-options-taken-for-objects.md)
- **Showed as:** An option with a slash, such as a secret, had its first part listed as a folder through that file system.
- **Cause:** Only S3's options were passed over.
- **Fix:** No string in a file system's own pickle is looked up through it.
- **Test:** `tests/recall/test_names.py::test_no_option_of_a_file_system_is_looked_up`
