# A single CSV lacked its byte order mark

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** An unreadable UTF-16 file, with no header and an empty first partition.
- **Cause:** Only the first part could get the mark.
- **Fix:** The commit adds it.
- **Cost:** None.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_a_byte_order_mark_comes_though_the_first_partition_is_empty`
