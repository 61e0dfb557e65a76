# The fence misjudged whose rows an SQLite file holds

Status: fixed

- **Found by:** an independent reading of the fix of [last-writer-adds-its-rows-again](last-writer-adds-its-rows-again.md)
- **Showed as:** A second run could empty its table though another's later rows were in the
  database's log. It failed with `DataLost` if it added rows to a copy that it had just made.
- **Cause:** Only the main file's stamp was compared, and only an empty file counted as new.
- **Fix:** `Effects.rows_in` judges the file with its log, and knows what this run has made.
- **Cost:** None.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
