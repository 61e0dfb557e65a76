# A small result from before an upgrade may run its task again

Status: stated limit

- **Found by:** an independent test of the operator's tools
- **Showed as:** Under 0.4 with state format 4, three tasks each appended a row and returned a number. After the upgrade their worker was lost with its disk, and they appended their rows again, as they would have under 0.4.
- **Cause:** A small result is saved from its task's report, and these come back only in an inventory.
- **Also:** Under 0.4, one task emptied a file and returned `None`, and three that took its result each added a row. All four were held. After the upgrade and the loss of their worker, the file had six rows, where 0.4 would have emptied it again. The conversion keeps a `None` (`former/effects.py`), but not its takers' numbers. The last release's conversion does that too.
- **Tried:** Saving such results at each start, if their tasks take no other task's result. It was undone, as it doubled those rows whatever the first task returned. Nor can one with inputs simply be saved: its input may have cleared the table that it wrote to, and would clear it again for another task's sake. All of a job's results would have to be saved at once.
- **Fix:** Every task that ended before format 5 now counts as having left files, so its second run is a [replay](../replays.md), and adds no row to a file. Its results are still not saved, for the reason above. What it sends to a server is repeated, as for any result that is not saved, and its user is now warned. A task whose result or input can't be pickled can't be replayed, so it gets a plain second run, whose appends are real.
- **Test:** `tests/upgrade/test_small_results.py`, and `test_its_jobs_end_with_each_row_written_once` in `test_old_jobs.py`
