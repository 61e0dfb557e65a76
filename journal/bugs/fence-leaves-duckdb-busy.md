# The fence left a connection to DuckDB busy

Status: fixed

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** A second run that refilled its table by `append`, `sql` or `query` raised
  `ResourceInUseException`, and left the table empty. A database in memory failed too. The release
  refilled the table.
- **Cause:** The fence asked the connection for its file with `fetchone`, which leaves the result
  unfinished.
- **Fix:** It fetches the whole result.
- **Cost:** none
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py`
