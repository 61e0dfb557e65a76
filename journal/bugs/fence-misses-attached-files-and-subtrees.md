# A second run writes unseen to an attached database, or to S3 through a subtree

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** Rows were added twice to a file that was attached to an in-memory SQLite or DuckDB. A later task's object was written over through Arrow's `SubTreeFileSystem` or `copy_files`.
- **Cause:** Only a connection's current database was checked, and only the methods of Arrow's `S3FileSystem`.
- **Fix:** Statements are checked against each attached file that the last run left. Every watched call of Arrow's resolves subtrees in one place, and `copy_files` is watched. Polars' own S3 client, and a script that both attaches a file and adds to it, [are still unseen](fence-misses-some-changes.md).
- **Cost:** A few more queries for each change that a second run sends to a connection with attached files. A second run is stopped if it copies a folder, or writes a dataset through a subtree, to where any objects are, even its own.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py` and `tests/task/test_fenced_objects.py`
