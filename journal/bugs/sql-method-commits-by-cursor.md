# A `method` that committed by its cursor doubled rows

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** 400 rows for 300 after a kill.
- **Cause:** Only commits through the pool's connection carried the ledger's row.
- **Fix:** With a callable `method`, the transaction first gets a row that only our own commit
  removes. A later run that finds it fails. On SQLite a temporary trigger adds it, so no lock is
  taken sooner.
- **Cost:** Up to two more statements for each partition.
- **Test:**
  `tests/libraries/test_appending.py::test_a_method_that_commits_and_is_stopped_is_not_started_again`
