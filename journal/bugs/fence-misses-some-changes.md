# The fence on second runs misses some changes

Status: stated limit

- **Found by:** reading the fence while it was rewritten
- **Showed as:** A second run can still change others' output unseen: through a program that talks
  to a server or is linked statically, a bare driver other than psycopg2, a function that a `SELECT`
  calls, a store other than S3, Polars' own S3 client, or a memory map that an earlier task opened. It can also repeat a move
  of rows that it reads through a temporary view, or a view or relation of DuckDB's, and create a file again that a later task
  removed, as Zarr does to zero a chunk. It can [empty its output](second-run-empties-its-output.md) if
  its children or `repeatable` inputs wrote files, or if others removed sources that were objects, or
  on another file system, or reached by a link, or rows in a log that SQLite has open. A source
  that changed and kept its size passes for unchanged if a second run ever wrote it, or if its file system
  keeps no attributes. Rows are added again by a script that attaches their file, and a dataset is
  removed again by a task that decides so from `list_datasets`.
- **Cause:** The gate sees only calls to the C library, and Python only the libraries that it knows.
- **Earlier:** A map of another's file is read-only until the run ends, and a write stops it. A
  read of an SQLite view counts as a read of its tables.
- **Tried:** psycopg2 and Arrow's S3 client were added one by one, and others can be. Stopping every
  program that sends would fail those that only download.
- **Fix:** A second run [rewrites and brings back nothing](../replays.md), which ends every case of sources, moved rows and removed files. Landlock holds static programs. The gate judges attached databases like any file.
- **Limit:** A send to a server by a program or an unwatched client is repeated, with a warning if it was seen: a query and an insert look the same on a socket. [The manual](../../docs/reference/what-a-task-may-rely-on.md#sends-to-servers) states it, and [the journal](../replays.md#what-is-left) has the narrower ones.
- **Test:** `tests/task/test_replay.py`, `test_fence.py`, and `test_fenced_objects.py::test_what_its_program_sends_is_repeated_but_its_first_run_says_so`
