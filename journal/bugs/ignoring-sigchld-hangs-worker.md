# Set-up that ignored SIGCHLD hung its worker

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The next `client.run` never returned, and the worker spun or crashed.
- **Cause:** `waitpid` raised in each parent that forked.
- **Fix:** A child that has been reaped already is no error.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_set_up_may_ignore_its_childrens_ends`
