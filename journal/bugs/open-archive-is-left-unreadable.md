# A zip archive that a task leaves open is unreadable afterwards

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A `ZipFile` in a module had no directory once its process had ended.
- **Cause:** Probably its file is closed without the archive's own finaliser.
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`
