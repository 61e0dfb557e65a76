# Two quick restarts of a scheduler hold every task for 300 s

Status: fixed

- **Found by:** a check of the promises under load
- **Showed as:** The scheduler and all workers are killed, and start again with the same names on new ports. The scheduler is killed again 2 s later. No task then runs for `longest_outage`, and each further restart begins that wait anew.
- **Cause:** The old jury was still in the journal, but its jurors' rows had passed to their namesakes. The third scheduler had only their addresses, so it could not see that their processes had ended.
- **Fix:** A jury's row has its jurors' identities.
- **Cost:** up to nine identities a jury
- **Test:** `tests/cluster/test_truces.py`
