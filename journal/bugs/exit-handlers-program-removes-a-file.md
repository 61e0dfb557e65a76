# An exit handler's removal is misjudged if it uses a program or native code

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A handler that ran `rm` removed a scratch file when its process was replaced, so later tasks could not open it. So did one that ran any program and then removed the file from Python. All of `multiprocessing`'s finalisers count as one handler, so one's program lets another remove a file, which the last release kept. The other way round, a spool that only native code or another handler's program reads stays, and may be saved twice.
- **Cause:** Only Python's removals were [spared](exit-handlers-remove-files-in-use.md), and only until their handler [may have saved something](exit-handler-saves-a-spool-twice.md).
- **Fix:** During an ending the gate reports what native code and programs open, and `rm` asks before it removes. Python decides as before, and each `multiprocessing` finaliser counts as a handler. Where a program may have saved a file unseen, the removal still takes place: a missing file is an error, but a spool that stays is saved twice.
- **Cost:** A handler's programs wait for Python at each file that they open. A handler that saves through a program still removes a scratch file from the same folder, or before its last program. So do programs other than `rm` and its like, and native code.
- **Test:** `tests/cluster/test_left_behind.py::test_a_scratch_file_outlasts_an_exit_handlers_program`, and those that follow it
