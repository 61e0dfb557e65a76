# One finaliser's program lets every other remove scratch files

Status: fixed

- **Found by:** an independent test of the fixes to exit handlers
- **Showed as:** A task had a `TemporaryDirectory`, and an unrelated `weakref.finalize` that ran a program. After a `client.run`, the file that its result named was gone. The last release kept it.
- **Cause:** A handler that has started a program [may remove files](exit-handler-saves-a-spool-twice.md), and Python runs all finalisers within one handler.
- **Fix:** Each finaliser counts as a handler.
- **Cost:** A spool that one finaliser's program saves and another removes [stays](exit-handlers-program-removes-a-file.md).
- **Test:** `tests/cluster/test_left_behind.py::test_one_finalisers_program_lets_no_other_remove_a_file`
