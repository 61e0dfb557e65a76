# A cached `read_json` read every file again when one had changed

Status: fixed

- **Found by:** a test of each reader on S3
- **Showed as:** Six of six tasks missed, each "with a changed file". The answer was right.
- **Cause:** Dask gives each file's task the paths of all the files, as the type of a column that is seldom wanted.
- **Fix:** That argument is left out without `include_path_column`. With it, every task still names every file.
- **Test:** `tests/recall/test_cache.py::test_readers_of_s3_read_a_changed_object_again_and_a_plain_url_always`
