# Task processes overwrite each other's rows in a file that set-up opened

Status: fixed

- **Found by:** an independent test of the fixes to tasks and set-up
- **Showed as:** `client.run` opens a file with `w+`, the mode of `tempfile`'s files, and tasks write rows to it. Rows vanish with no error or warning: 10 of 20 with two slots. 0.3 kept all.
- **Cause:** `part_offsets` in task/process/descriptors.py gives each fork its own position in files that are also written.
- **Fix:** A file that is read and written keeps its shared position until a process seeks or reads, and has it again for writes at the end (task/positions.py). `O_APPEND` was rejected, as it would misplace writes after a seek.
- **Cost:** A Python call for each unbuffered use of such a file, and one search of the heap when set-up has opened one.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py`
