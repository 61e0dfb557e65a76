# An array is written outside the region that its task sought

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** Set-up leaves a file open with `w+b`. A task seeks to its own region and calls `tofile` twice. If the first array ended the file and another slot has written since, the second goes after that slot's data, and leaves zeros in its own place. Also, after a seek to the end of a bare descriptor, a program that is given it as its output overwrites the rows that other slots have added since. Both were right before the gate kept the positions.
- **Cause:** In gate/positions.c, `close_stream_position` notes a stream that stopped at the end of the file, and `lseek` then makes the process follow the shared position, although it had sought its own. A seek to the end makes the descriptor a copy of the process's own, and only writes that the gate sees go back to the shared one.
- **Fix:** An array leads back to the shared position only where a plain write would: if the process was following it, or had gone to the end. A seek to the end follows the shared position at once if that is at the end too, so a program that is given the descriptor does.
- **Cost:** none
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py::test_a_task_that_could_overwrite_anothers_bytes_fails`
