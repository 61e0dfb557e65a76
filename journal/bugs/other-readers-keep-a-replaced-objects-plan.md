# Some readers still read a replaced object by its old plan

Status: open

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** 20,000 of 50,000 rows, with no error, from `read_orc`. Likewise from CSV and
  Parquet with `version_aware`, `cache_regions` or `max_concurrency=1`.
- **Cause:** Versions are noted only for `read_bytes` and Parquet, and only where `is_plain_s3`
  holds.
- **Fix:** None yet.
- **Test:**
  `tests/libraries/test_later_writes_open.py::test_a_replaced_object_is_read_whole_or_not_at_all`
