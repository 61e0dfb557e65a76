# After an upgrade, a task may repeat an append that 0.5 did not see

Status: fixed

- **Found by:** [random programs](../second-runs-property.md) that finished under 0.5, and whose results were lost in the upgrade
- **Showed as:** 7 of 200 added their row again, as they would have under 0.5. They had written through a file that stayed open, a program started by `env -i`, or a file action of `posix_spawn`.
- **Cause:** 0.5 left no stamp for such a write, so the second run was no replay, and its appends were real.
- **Fix:** The upgrade notes every task that had finished with no kept result, and such a task's second run appends nothing. One that 0.5 did not mark and that can't be replayed, as with an input that can't be pickled, gets one plain run.
- **Test:** `tests/upgrade/test_unseen_appends.py`
