# A scheduler acknowledged writes into a state folder that had been removed

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** They were gone at its next start.
- **Cause:** SQLite goes on writing to an unlinked file.
- **Fix:** After each commit the journal's path must still be the open file. If not, the scheduler
  exits and says why.
- **Cost:** Two `stat` calls for each commit.
- **Test:** `tests/cluster/test_restoring.py::test_nothing_is_acknowledged_into_a_folder_that_is_gone`
