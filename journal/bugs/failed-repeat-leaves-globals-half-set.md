# A set-up that fails when it is repeated leaves a module's globals half set

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A plugin or preload leaves a thread or a connection, and raises when a task process repeats it. Tasks see the values that it gave to globals before it raised. So did 0.3's.
- **Cause:** Only the plugin and the worker's attributes are put back.
- **Fix:** Failing the tasks was rejected: plugins that bind a port always fail a repeat, and their tasks are right.
- **Cost:** none
- **Test:** `tests/found/test_repeated_setup_fails_unseen.py::test_a_repeat_that_fails_leaves_no_global_half_set`
