# A set-up that fails when it is repeated leaves a module's globals half set

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A plugin or preload leaves a thread or a connection, and raises when a task process repeats it. Tasks see the values that it gave to globals before it raised. So did 0.3's.
- **Cause:** Only the plugin and the worker's attributes were put back.
- **Fix:** A task process whose repeat raises runs no task. It leaves a note (task/repeats.py), and the process that takes its place goes without that repeat. Later ones try again, as the fault may pass. A base that replaces a dead one can't give way, so it still puts back only the plugin and the worker's attributes.
- **Cost:** With a plugin that always fails its repeat, each new task process takes two forks.
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_repeated_set_up.py::test_a_repeat_that_fails_leaves_no_global_half_set`
