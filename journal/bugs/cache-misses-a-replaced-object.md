# A cached task kept its answer when the object at its URL was replaced

Status: fixed

- **Found by:** reading what the manual said a name does not see
- **Showed as:** `client.submit(load, "s3://bucket/key")` under `cache=True` gave the old answer. So did a folder on S3 that was passed with its file system, and a local folder in a task that also had one of Dask's readers. It was never released.
- **Cause:** Only the function knows which server a plain URL means, so it was not looked up, and was taken for unchanged.
- **Fix:** A task with a plain URL of any of fsspec's protocols is never found in the cache, and the report says why. Nor is one with two remote file systems, or with one of Arrow's own outside Dask's reader. Through that reader, an object counts once it is 15 minutes old, as Arrow gives only its size and its second. Folders and patterns are listed through the task's own file system.
- **Test:** `tests/recall/test_names.py::test_a_plain_url_is_never_taken_for_unchanged`, `test_a_folder_or_a_pattern_counts_on_s3_and_beside_a_reader`
