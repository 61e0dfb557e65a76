# Small jobs stop for good on a full state disk

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** About 1,000 small jobs after another file had filled the disk, no write succeeded again, even after a restart. The last release ran 4,000 with no error.
- **Cause:** SQLite's log grew to 4 MiB, which is all of the ballast's room. Since [the history is written in a shortage](long-shortage-loses-jobs-records.md), the database needed more than was left, so the log could never be emptied into it.
- **Fix:** With no more free than the ballast, the log is emptied after each commit, and so does not grow.
- **Cost:** Further syncs for each commit, only on such a disk.
- **Test:** `tests/runtime/test_journal.py::test_the_log_leaves_the_ballasts_room_to_the_rows`
