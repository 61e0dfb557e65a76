# Rows that a task adds after seeking to a file's end by its offset are overwritten

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** Set-up opens a file with `w+` or `w+b`. Tasks add to it with `array.tofile(file)`, or after `seek` to a place that `tell` gave. The next task process overwrites those rows, with no error: 2 of 6 are left, on one slot. 0.3 kept all.
- **Cause:** `_Switch._seek` in task/positions.py knows the end only as `seek(0, SEEK_END)`. After any other seek the process writes at a position of its own, and the shared one stays behind. NumPy's `tofile` seeks, and writes through a duplicate of the descriptor.
- **Fix:** A seek to the file's size keeps the shared position, and any write at the end returns to
  it.
- **Cost:** As on 0.3, slots that write at the very end by offset, at the same moment, can disturb
  each other.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py::test_a_task_that_could_overwrite_anothers_bytes_fails`
