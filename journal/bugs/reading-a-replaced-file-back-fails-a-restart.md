# A task that replaces a file and reads it back keeps its script from starting over

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** The script failed with status 125, as if the task had added rows. So did one whose task replaced a file through h5py's mode `w`. The last release ran both again.
- **Cause:** Any older file that was both changed and read counted as added to, even if it was
  emptied before the read. HDF5 opens a file for reading before it empties it, and importing h5py
  starts `uname`, which counted as a program with effects.
- **Fix:** The gate does not list the read of a file that the task has emptied or put in place, nor
  an opening for update that is never used. That call of `uname` is exempt. The opposite mistake was
  there too: a file that was read, and then replaced by a rename, now counts as added to.
- **Since:** What a task reads no longer matters. A script starts over only if it [clears every file that its tasks change](../resuming-scripts.md), even one that they replace whole.
- **Test:** `tests/recall/test_replaced_files.py`
