# After an upgrade, a task may repeat an append that 0.5 did not see

Status: open

- **Found by:** [random programs](../second-runs-property.md) that finished under 0.5, and whose results were lost in the upgrade
- **Showed as:** 7 of 200 added their row again, as they would have under 0.5. They had written through a file that stayed open, a program started by `env -i`, or a file action of `posix_spawn`.
- **Cause:** 0.5 left no stamp for such a write, so the second run is no replay, and its appends are real.
- **Fix:** None yet. Next: replay every task that 0.5 marked, which covers the programs. Nothing on record shows a file that stayed open. Let such jobs end before an upgrade.
- **Test:** `tests/upgrade/test_unseen_appends.py`
