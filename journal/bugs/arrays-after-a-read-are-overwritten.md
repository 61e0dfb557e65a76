# Arrays that tasks add to a file of set-up are overwritten, once a task has read it or sought in it

Status: fixed

- **Found by:** an independent test of the fix for [rows after a seek](rows-after-a-seek-are-overwritten.md)
- **Showed as:** Set-up opens a file with `w+b`. Each task adds to it with `array.tofile(file)` or
  `os.write`, and then reads it back from the start. The next task process overwrites those rows,
  with no error: 4 of 6 are left, on one slot. A `seek(0, SEEK_END)` in only some of the tasks does
  the same. 0.3 kept all. `file.write` and `np.save` are not affected.
- **Cause:** In task/positions.py a process returns to the shared position only in `_Switch._write`.
  A write through the descriptor never calls that, so the shared position stays behind.
- **Fix:** A process with its own position that seeks to the file's size moves the shared position
  there too.
- **Cost:** None.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py::test_a_task_that_could_overwrite_anothers_bytes_fails`
