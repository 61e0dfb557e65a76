# A repeated set-up applies a change twice, or undoes a later one

Status: open

- **Found by:** an independent test of the rule for scopes
- **Showed as:** `worker.rate *= 2` in a `setup` gave tasks 4. A later `client.run` that edited the plugin's model was lost.
- **Cause:** A task process repeats a set-up on top of its parent's, and after any later set-up.
- **Fix:** In part. Far fewer [set-ups are repeated](../set-up-scopes.md), and patches, variables, lists and assigned attributes are put right. Still open: any other change, in a plugin that is repeated. Release 0.5 had this too. It is new for one whose teardown saves nothing, but whose `setup` leaves an empty container and also keeps text or a path, after taking the worker's name, the time or a random number. Declare `scope = "worker"`.
- **Next step:** Fork task processes from before such a plugin, and refuse a later call that they can't repeat.
- **Test:** `tests/cluster/test_unasked_hooks.py::test_a_teardown_alone_repeats_no_set_up_and_undoes_no_later_one`
