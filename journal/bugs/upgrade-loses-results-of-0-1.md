# Means and shuffled frames that 0.1 had finished could not be made again

Status: fixed

- **Found by:** having each release store 40 ordinary jobs, and opening them without their spill folders
- **Showed as:** A published `x.mean(axis=0)`, or a shuffled frame with text or missing numbers, raised
  `ResultDiverged` after an upgrade from 0.1, to 0.4 as well. Under 0.1 itself they were made again.
- **Cause:** Later releases store a broadcast array once, zero what lies under a mask, and trim Arrow's
  slices. Version 0.1 did not, and recorded only a checksum of the bytes.
- **Fix:** A task that is finished in a folder of format 1 stores its result as 0.1 did.
- **Limit:** Once a release in between has opened the folder, nothing says which one finished a task. Such a
  result of 0.1, and [a frame that 0.2 exchanged](../upgrading-once.md#the-exchanges-of-02), then still
  gives `ResultDiverged` if it is lost. Compute and publish it again.
- **Test:** `tests/upgrade/test_old_values.py::test_what_0_1_stored_as_it_lay_in_memory_is_made_again`
