# A seek past the end of a set-up's file is forgotten when the next task starts

Status: fixed

- **Found by:** an independent test of the fixes to file positions
- **Showed as:** a plugin opens a file with `w+b`, and each task writes a record and seeks on to the
  next slot. The records silently came to lie side by side, even with one task process. Version 0.3
  keeps the gaps.
- **Cause:** `moved` in `gate/positions.c` counts a position beyond the end as having come to the
  end. `begin_task_positions` then has the next write follow the shared position, at the real end.
- **Fix:** Only a position exactly at the end follows what others add.
- **Cost:** None.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py::test_a_task_that_could_overwrite_anothers_bytes_fails`
