# A restart during a long shortage of disk loses jobs' records

Status: fixed

- **Found by:** the fix of [a related bug](script-output-is-lost-after-a-full-disk.md), as what it left
- **Showed as:** While the state disk has under 8 MiB free, only the first 512 KiB of records are written, or about 400 small jobs'. A restart before there is room loses the rest.
- **Cause:** They would use up the room that deletions need.
- **Fix:** A shortage now limits the history's size, and not its writes: it may grow by 512 KiB, or to 1 MiB. Every change is written, so a restart loses nothing. Past that size the smallest jobs give way to their users' totals, as they already do on a disk with 9 MiB free. After a failed write, the journal reports a short disk until its ballast fits again, so that this holds under a quota too. Refusing new jobs instead would have stopped the small ones that the manual promises to keep running.
- **Cost:** Records that gave way during a shortage don't come back with the room.
- **Test:** `tests/core/test_history.py::test_every_record_of_a_long_shortage_would_outlast_a_restart`, `tests/runtime/test_journal.py::test_history_is_written_however_long_a_shortage_lasts`
