# A single CSV behind a cache lost rows

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** Partitions missing after a write through `simplecache::` or `filecache::`.
- **Cause:** Each process appended to its own stale copy.
- **Fix:** Parts and appends go to the file system beneath the cache.
- **Cost:** The cache does not get the new file.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_single_csv_is_staged_behind_a_cache`
