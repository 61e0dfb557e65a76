# Some readers still read a replaced object by its old plan

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** 20,000 of 50,000 rows, with no error, from `read_orc`. Likewise from CSV and
  Parquet with `version_aware`, `cache_regions` or `max_concurrency=1`.
- **Cause:** Versions are noted only for `read_bytes` and Parquet, and only where `is_plain_s3`
  holds.
- **Fix:** Those readers, and `read_avro`, note each file's ETag before they plan from it. A task
  that opens another raises.
- **Test:**
  `tests/libraries/test_unusual_writes.py::test_a_replaced_object_is_read_whole_or_not_at_all`
