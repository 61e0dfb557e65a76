# A teardown frees a file that its program has yet to fill

Status: open

- **Found by:** an independent test of the fixes to teardowns' claims
- **Showed as:** Two task processes' teardowns each piped their rows to `sort`, with one output path,
  and left it to an exit handler to wait for the program. The file held only the later one's rows, with
  no error. The release raised `TeardownError`, as a teardown that waits for its program still does.
- **Cause:** A claim [ends with its teardown](teardowns-programs-cannot-share-a-file.md) if the file is
  empty and closed. `claims._may_hold_rows` sees only the descriptors of its own process.
- **Next:** Keep the claims while a program that the teardown started is running.
- **Test:** `tests/cluster/test_teardown_servers.py::test_a_file_whose_rows_are_still_in_a_program_stays_claimed`
