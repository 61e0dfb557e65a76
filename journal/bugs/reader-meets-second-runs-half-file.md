# A reader meets a file that a second run is rewriting

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** Tasks export CSV files and return their large frames. Later tasks read the files, and
  a worker is killed in between. The job counts 3 million rows of 4, with no error. Likewise for an
  SQLite table or a Zarr array that is replaced. The last release has it for files.
- **Cause:** The lost frames are made again, which empties and refills their files in place. Nothing
  tells the scheduler that a reader needs those.
- **Tried:** Having a second run's `open(path, "w")` give a hidden draft, which was renamed when it was
  closed, or as soon as an audit event showed that the run used its path. Ordinary exports by pandas, NumPy
  and Polars came out right. It was undone, as one killed worker then spoilt other files for good, with no
  error, because the path still led to the old file:
  - `os.path.getsize` of an open file has no audit event. A CSV lost its header, parts that roll over by
    size were cut elsewhere, and a file that was filled up to a size ended empty.
  - A handle that had been opened earlier, such as a log's, wrote to the file that was replaced.
  - DuckDB read the old rows. Arrow, or a process that had been started earlier, added to them, which
    gave `DataLost` as well.

  Other faults could have been mended: threads raced to rename a draft, the file lost its group, a third
  run could not finish a draft that had been renamed early, and the hook made 500 open files 12 times slower.
  Drafts would not cover tables or arrays either.
- **Fix:** A second run [rewrites nothing](../replays.md) now. Its path leads to a stand-in that no other task sees.
- **Test:** `tests/task/test_replay.py::test_others_see_nothing_of_it_while_it_runs`
