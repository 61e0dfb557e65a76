# A scheduler acknowledged writes into a state folder that had been removed

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** They were gone at its next start.
- **Cause:** SQLite goes on writing to an unlinked file.
- **Fix:** After each commit the journal's path must still be the open file. If not, the scheduler
  exits and says why.
- **Cost:** Two `stat` calls for each commit.
- **Test:** `tests/found/test_deleted_folder_still_acknowledges.py`
