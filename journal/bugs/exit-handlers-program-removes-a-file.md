# An exit handler's removal is misjudged if it uses a program or native code

Status: stated limit

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A handler that ran `rm` removed a scratch file when its process was replaced, so later tasks could not open it. So did one that ran any program and then removed the file from Python. The other way round, a spool that only native code or another handler's program reads stays, and may be saved twice.
- **Cause:** Only Python's removals are [spared](exit-handlers-remove-files-in-use.md), and only until their handler [may have saved something](exit-handler-saves-a-spool-twice.md).
- **Fix:** Only in part: each of `multiprocessing`'s finalisers counts as a handler, as each of `weakref`'s does. The fence could be lent to a handler's programs, but can't tell a spool from a scratch file.
- **Tried:** The gate told Python of each file that a handler's programs used, and their removals were put off. That was undone. A late removal deleted a Parquet file that had just been saved, a handler that looked before it saved kept old rows, and `cp -r` took ten times as long.
- **Independent review:** Confirmed. Only later tasks show whether a file is still needed. Sparing every removal saves spools twice, sparing none loses scratch files, and keeping each process until its worker stops would break the cap. An error would have no task left to fail. [The manual](../../docs/reference/what-a-task-may-rely-on.md#exit-handlers) states it.
- **Test:** `tests/cluster/test_left_behind.py::test_what_an_exit_handlers_program_removes_is_gone`, and those that follow it
