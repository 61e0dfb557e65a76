# A second run that differs clears a job's folder, and nothing fills it again

Status: fixed

- **Found by:** an independent test of a fix
- **Showed as:** One task clears a folder and returns the time, and 40 take it and write a file each.
  The output's worker is frozen for 6 s. The output is delivered, and the folder is empty.
- **Cause:** `Trials` discards the differing run and awaits the output's original. When that is
  back it is used, so the writers never follow the run that has removed their files.
- **Fix:** The clearing's result is [kept](../finished-work.md), so there is no second run to discard.
- **Earlier:** It came with [the wait for originals](pause-replaces-released-input.md), which is kept, as
  without it a short pause destroys results that users hold, with no clearing step. The writers could
  follow the new run only by giving those originals up, and the scheduler can't tell a task that
  clears a folder from one that loads a file which has since changed.
- **Cost:** none
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_folder_is_never_cleared_again`
