# A result loses its folder if its finaliser checks the process id

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A result's `__del__` removes its folder only if `os.getpid()` is its maker's, as code that is safe to fork does. Later tasks find the folder gone. So did 0.3's.
- **Cause:** `are_harmless` in task/rehearsal.py tried the finaliser in a fork, where the check failed. The result was then stored and dropped like any other.
- **Fix:** In that fork, `os.getpid` and an imported `getpid` give the task process's id. Pinning every result that asks for the id was rejected, as it may own no file. A check made in C, or through another alias, still sees the fork's id. [An audit hook](../live-objects.md#finalisers) has since replaced the rehearsal.
- **Cost:** none
- **Test:** `tests/cluster/test_finalisers.py`
