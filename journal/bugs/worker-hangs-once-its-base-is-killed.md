# A worker runs nothing more if its base is killed just after set-up

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** The process that had run `client.run` got SIGKILL, and `run` was called again. In
  about half of the tries, that call and every later task on the worker waited for ever.
- **Cause:** The base died before it had forked the template. Each was then replaced by a fork of
  the other, which never came up. The waiting call ordered a new base whenever that gave up.
- **Fix:** A template that never came up is not replaced from a base that has not either. So the
  line begins again from a new Python.
- **Test:** `tests/core/test_lost_base.py`
