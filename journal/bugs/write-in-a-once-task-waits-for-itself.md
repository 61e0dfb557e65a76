# A write in a `once` task waits for that task

Status: fixed

- **Found by:** an independent test of the fixes to reads and writes of a lake
- **Showed as:** Ctrl-C spared a `once` task, which then wrote into its job's folder through
  `get_client()`. That write never began, and nor did any rerun.
- **Cause:** The scheduler counts the asking task among the unwanted writers of its job's targets.
  `parent` exempts only sessions.
- **Fix:** A task waits neither for itself nor for those above it. One that is spared waits for no
  other that is.
- **Test:** `tests/libraries/test_unusual_writes.py::test_a_spared_task_does_not_wait_for_itself`
