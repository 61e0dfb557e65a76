# A repeated set-up applies a change twice, or undoes a later one

Status: fixed

- **Found by:** an independent test of the rule for scopes
- **Showed as:** `worker.rate *= 2` in a `setup` gave tasks 4. A later `client.run` that edited the plugin's model was lost.
- **Cause:** A task process repeats a set-up on top of its parent's, and after any later set-up.
- **Fix:** Only `scope = "process"` asks for that now. Any other plugin that a fork can't inherit is [tied to one process](../set-up-scopes.md).
- **Test:** `tests/cluster/test_unasked_hooks.py::test_a_teardown_alone_repeats_no_set_up_and_undoes_no_later_one`
