# A reader meets a file that a second run is rewriting

Status: open

- **Found by:** an independent test of the clients and connectors
- **Showed as:** Tasks export CSV files and return their large frames. Later tasks read the files, and
  a worker is killed in between. The job counts 3 million rows of 4, with no error. Likewise for an
  SQLite table or a Zarr array that is replaced. The last release has it for files.
- **Cause:** The lost frames are made again, which empties and refills their files in place. Nothing
  tells the scheduler that a reader needs those.
- **Considered:** Having the gate write a hidden draft, and rename it when it is closed. It was not
  built. Libraries look at a file by its path while it is open, and pandas has Arrow open it again, so
  it needs long testing. It would not cover tables or arrays.
- **Test:** the last expected failure in `tests/task/test_fenced_sources.py`
