# A script that starts over repeats an update whose file was read by `sendfile`

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** A task opened a file to read and write, copied it in the kernel, and wrote it again
  with a row more. After a restart it had that row twice.
- **Cause:** Such a file counts as read once it is used, and to be a copy's source was no use.
- **Fix:** It is, for `sendfile` and `copy_file_range`.
- **Since:** What a task reads no longer matters. A script starts over only if it [clears every file that its tasks change](../resuming-scripts.md), even one that they replace whole.
- **Test:** `tests/recall/test_replaced_files.py::test_one_that_has_read_it_first_is_not_repeated`
