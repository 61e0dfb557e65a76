# A replay passes a guard that is made with `mkdir`, `link` or `symlink`

Status: fixed

- **Found by:** an independent test of second runs
- **Showed as:** A task paid only if it could make a marker with one of those calls. Its unsaved result was lost, and its replay paid again, after the usual warning.
- **Cause:** The gate's `replay.c` lets those calls succeed on the first run's marker, and takes only `O_EXCL` for a guard.
- **Fix:** A replay that makes a folder or a link where one is may send no request, nor may its programs. It may still start them. That also stops one that only calls `makedirs(exist_ok=True)` before a request.
- **Test:** `tests/task/test_replayed_guards.py`, `tests/task/test_native_sends.py`
