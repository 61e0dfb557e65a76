# A result loses its folder if its finaliser checks the process id

Status: open

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A result's `__del__` removes its folder only if `os.getpid()` is its maker's, as code that is safe to fork does. Later tasks find the folder gone. So did 0.3's.
- **Cause:** `are_harmless` in task/rehearsal.py tries the finaliser in a fork, where the check fails. The result is then stored and dropped like any other.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_finaliser_that_checks_its_process.py`
