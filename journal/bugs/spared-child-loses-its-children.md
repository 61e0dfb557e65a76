# A child that outlives its parent's run loses its own children, and hangs

Status: open

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** A task submits a child, and fires and forgets it or hands its future to another
  client. The child waits for a task of its own. The parent's worker is killed. The child is spared,
  but its task is stopped and forgotten, so it waits for ever. Earlier, it finished.
- **Cause:** `Offspring.stop` descends into every unfinished child before it knows which are spared,
  and releases their holds without telling their clients.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_spared_child_loses_its_children.py`
