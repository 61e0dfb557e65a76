# A plugin that had been withdrawn failed the next task

Status: fixed

- **Showed as:** `register_plugin` raised, and the next task failed with the same error. A test met that
  in one run of 56 on crowded cores.
- **Cause:** Neither the client nor tasks wait while a worker removes such a plugin, as its set-up may be
  hanging. A task that came meanwhile was still taken to need it.
- **Fix:** No task needs a plugin that has been withdrawn.
- **Test:** `tests/core/test_withdrawn_plugins.py`
