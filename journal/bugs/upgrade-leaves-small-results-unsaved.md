# A small result from before an upgrade may run its task again

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Under 0.4, three tasks each appended a row and returned a number. After the upgrade their worker was lost with its disk, and they appended their rows again, as they would have under 0.4.
- **Cause:** A small result is saved from its task's report, and these come back only in an inventory.
- **Fix:** Only in part. At each start, the scheduler saves such results of up to 1 KiB that are held, if their workers are back and their tasks take no other task's result.
- **Left:** One with inputs can't simply be saved: its input may have cleared the table that it wrote to, and would clear it again for another task's sake. Compute such results again after the upgrade.
- **Cost:** One file in the state folder for each, up to a quarter of their user's quota.
- **Test:** `tests/upgrade/test_small_results.py`, of which the second is an expected failure
