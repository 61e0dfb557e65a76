# A teardown frees a file that its program has yet to fill

Status: fixed

- **Found by:** an independent test of the fixes to teardowns' claims
- **Showed as:** Two task processes' teardowns each piped their rows to `sort`, with one output path,
  and left it to an exit handler to wait for the program. The file held only the later one's rows, with
  no error. The release raised `TeardownError`, as a teardown that waits for its program still does.
- **Cause:** A claim ended with its teardown if the file was
  empty and closed. That check saw only the descriptors of its own process.
- **Fix:** An empty file stays claimed like any other.
- **Cost:** Teardowns' programs can't share an empty log either.
- **Test:** `tests/cluster/test_teardown_servers.py::test_a_file_whose_rows_are_still_in_a_program_stays_claimed`
