# A backup that was copied over a crashed folder was silently undone

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The scheduler had the later values, or called the backup damaged.
- **Cause:** SQLite applied the crash's log to the restored journal.
- **Fix:** A clean stop notes in `written` that there is no log. A log beside that note is refused,
  before SQLite opens it. A backup that was made while paused brings its own log. docs/guides/backups.md
  says how to restore. A backup from 0.3 has no such note.
- **Cost:** none
- **Test:**
  `tests/runtime/test_journal.py::test_a_backup_that_is_copied_over_a_crashed_folder_is_refused`,
  `tests/cluster/test_backups.py`
