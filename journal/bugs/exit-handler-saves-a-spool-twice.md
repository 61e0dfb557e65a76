# An exit handler that saves through a program leaves its spool, which is saved again

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A handler appended spool files to a ledger with `cat`, and removed them. After three processes the ledger had `001012` for `012`, with no error.
- **Cause:** `task/process/removals.py` let a handler remove only what Python had opened during the ending. It saw no read by a program or by native code.
- **Fix:** Files are spared only from a handler that has so far started no program. A spool that only native code reads [still stays](exit-handlers-program-removes-a-file.md).
- **Cost:** A handler that starts a program may then remove a scratch file that a result names.
- **Test:** `tests/cluster/test_left_behind.py::test_a_spool_that_an_exit_handlers_program_has_saved_is_removed`
