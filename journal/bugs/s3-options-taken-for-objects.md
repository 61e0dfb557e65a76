# The client took an S3 file system's endpoint and secret for objects

Status: fixed

- **Found by:** a test that gives `fsspec.open(url)` to a cached task
- **Showed as:** With `endpoint_url` among its options, such a task always missed. A secret with a slash would have had its first part listed as a bucket.
- **Cause:** Every string with a slash in the task's pickle was looked up through its file system, and the pickle has that system's options too.
- **Fix:** An S3 file system's own options are passed over, as [any other's](options-taken-for-objects.md) now are.
- **Test:** `tests/recall/test_names.py::test_an_object_is_looked_up_only_through_a_file_system_that_its_task_is_given`
