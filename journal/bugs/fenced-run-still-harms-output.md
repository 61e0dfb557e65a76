# A fenced run still removed or overwrote finished output

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** Lost files and rows, with no error: by writing over a file, by `mv`, by `rm` with
  its own environment, under any `.cache`, for files younger than the run, and by SQL whose first
  word was harmless.
- **Cause:** The fence listed what was forbidden, and took any young file for the run's own.
- **Fix:** It lists what is allowed: reading, creating, appending to a file, and changing what the
  task made. The gate notes what a run creates, checks writes, truncations and renames, and puts
  itself into programs' environments. All of a statement is read. The same checks now cover
  psycopg2, Arrow's S3 client, overwritten objects, and the files of SQLite and DuckDB.
- **Cost:** A second run that changes an older table, or a file that others have changed since,
  fails with `DataLost` even where that was harmless. It makes a few more system calls for each
  write, and a request for each object. Uploads through Arrow cost a request more if the result is
  over 1 KiB.
- **Test:** `tests/task/test_fence.py`
