# A large cache is filled again for every task whose key has a new prefix, and for every new client

Status: open

- **Found by:** an independent test of the fixes to memory for tasks with effects
- **Showed as:** One function kept a model of 300 MiB on a worker of 1 GiB. Eight calls with keys such as `paris` and `rome` loaded it eight times, and so did eight clients with a call each. The last release loaded it once. The answers are right.
- **Cause:** The first task of a kind [gets a new process](task-that-has-written-fails-though-it-fits.md) if a quarter of the memory is cached (`Slots.is_cramped`). A kind is one client's prefix of keys, since a worker does not know a task's function.
- **Tried:** Taking one function's tasks for one kind, as a digest of the function would, by giving two calls one prefix. One filled a cache, and the other logged a line and grew. It failed with `TaskMemoryError`, where it succeeds under a prefix of its own (`::test_one_function_may_do_unlike_things_under_other_keys`). Before they run, such calls look like `paris` and `rome`, so the slower right answer stays. A limit on replacements has the same fault.
- **Way round:** Keys with one prefix, such as `("predict", city)`, and one client.
- **Test:** `tests/cluster/test_effects_and_memory.py::test_a_cache_serves_one_function_under_any_keys`
