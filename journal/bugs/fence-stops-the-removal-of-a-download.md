# The fence stops a task that removes its repeatable download

Status: fixed

- **Found by:** the project's tests, once every second run was fenced
- **Showed as:** `DataLost`, in the very pipeline for which the manual advises `repeatable`.
- **Cause:** The download had been made afresh, but by another task, so it was not the second run's own.
- **Fix:** A second run also owns the unchanged files of its `repeatable` inputs.
- **Cost:** None.
- **Test:** `tests/cluster/test_unseen_effects.py`
