# A restart during a long shortage of disk loses jobs' records

Status: open

- **Found by:** the fix of [a related bug](script-output-is-lost-after-a-full-disk.md), as what it left
- **Showed as:** While the state disk has under 8 MiB free, only the first 512 KiB of records are written, or about 400 small jobs'. A restart before there is room loses the rest.
- **Cause:** They would use up the room that deletions need.
- **Fix:** None yet. New jobs could be refused until the records that wait are written.
- **Way round:** Make room before you restart the scheduler.
- **Test:** `tests/core/test_history.py::test_every_record_of_a_long_shortage_would_outlast_a_restart`
