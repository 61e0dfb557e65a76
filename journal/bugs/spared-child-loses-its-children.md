# A child that outlived its parent's lost run had its own children stopped

Status: fixed

- **Found by:** an independent test of the fixes to the core
- **Showed as:** A task's worker is killed. A child that it had fired or handed over goes on, but
  the tasks that the child had submitted are released and stopped, so it waits for ever.
- **Cause:** [The fix for superseded runs](superseded-parents-child-spoils-file.md) stopped every
  descendant at once, before it was known which children something else needs.
- **Fix:** A child's children are called off only once nothing needs that child.
- **Cost:** The parent's next run starts a tick later.
- **Test:** `tests/client/test_reach_of_cancel.py`
