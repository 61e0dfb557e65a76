# A script's children outlive a worker that is killed with its guard

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** They go on, and can overlap the script's next run.
- **Cause:** The script has a parent-death signal, but only the guard ends its children.
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`
