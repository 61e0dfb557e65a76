# An exit handler that saves through a program leaves its spool, which is saved again

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A handler appended spool files to a ledger with `cat`, and removed them. After three processes the ledger had `001012` for `012`, with no error. The other way round, a handler that runs `rm` still removes a file that results name.
- **Cause:** `task/removals.py` lets a handler remove only what Python has opened during the ending. It sees no read by a program or by native code.
- **Fix:** None yet. Next: spare files only from a handler that has so far written, sent and started nothing. Meanwhile, open the file in the handler before removing it.
- **Test:** `tests/cluster/test_left_behind.py::test_a_spool_that_an_exit_handlers_program_has_saved_is_removed`, `::test_a_scratch_file_outlasts_an_exit_handlers_program`
