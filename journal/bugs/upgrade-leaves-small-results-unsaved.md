# A small result from before an upgrade may run its task again

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Under 0.4 with state format 4, three tasks each appended a row and returned a number. After the upgrade their worker was lost with its disk, and they appended their rows again, as they would have under 0.4.
- **Cause:** A small result is saved from its task's report, and these come back only in an inventory.
- **Also:** Under 0.4, one task emptied a file and returned `None`, and three that took its result each added a row. All four were held. After the upgrade and the loss of their worker, the file had six rows, where 0.4 would have emptied it again. The conversion keeps a `None` (`former/effects.py`), but not its takers' numbers. The last release's conversion does that too.
- **Tried:** Saving such results at each start, if their tasks take no other task's result. It was undone, as it doubled those rows whatever the first task returned. Nor can one with inputs simply be saved: its input may have cleared the table that it wrote to, and would clear it again for another task's sake. All of a job's results would have to be saved at once.
- **Way round:** Compute such results again after the upgrade.
- **Test:** the expected failures in `tests/upgrade/test_small_results.py`
