# A script's statement on another table makes its tasks add their rows twice

Status: fixed

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** A script inserted into another table of its tasks' SQLite file, or dropped a scratch table in PostgreSQL. It started over, with a notice, and exited with 0. One that inserted a row and then truncated its tasks' table failed instead.
- **Cause:** Any write to a SQLite file counts as plain clearing, and all of a server's tables have one name. Only the first change is judged.
- **Fix:** Each task lists the files and tables that it adds to, and each run lists what it clears. A script starts over only if all of the first are among the second.
- **Test:** `tests/recall/test_mixed_runs.py::test_an_insert_into_another_table_clears_nothing`, `tests/recall/test_clearing.py`
