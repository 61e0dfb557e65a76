# A looser fence lost rows

Status: fixed

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** With no error, a second run:
  - replaced its export with an empty one, since its first run had drained that table of SQLite;
  - added its rows again to a file of its own that was attached to another's; and
  - took a second line from a list that it opened with `r+`, truncated and wrote back.

  And a teardown silently overwrote the rows of one that had left its file open and unflushed.
- **Cause:** A statement that matched no row was allowed, though it may have matched some in the
  first run. Any truncated file was the run's own. Any empty file was free of its claim.
- **Fix:** Such statements are stopped again. Truncating counts only if the file is open just to
  write. A file stays claimed if its teardown leaves it open.
- **Cost:** Harmless statements and truncations of those kinds
  [fail with `DataLost`](fence-stops-repeatable-updates.md).
- **Test:** `test_it_does_not_export_a_table_that_its_last_run_drained` and the next in
  `tests/task/test_fenced_databases.py`,
  `tests/task/test_fence.py::test_it_does_not_take_a_second_line_from_a_file_that_it_updates` and
  `tests/cluster/test_teardown_servers.py::test_a_file_whose_rows_are_still_in_a_buffer_stays_claimed`
