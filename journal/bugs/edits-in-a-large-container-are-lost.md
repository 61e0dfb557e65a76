# A task's edit of a large container never reaches the worker's teardown

Status: fixed

- **Found by:** a count in a dict of 3,000 keys, in a plugin that is set up once
- **Showed as:** The task succeeded, and the teardown's copy was unchanged.
- **Cause:** Of over 2,000 members, only the number was compared.
- **Fix:** What the teardown does more with than close is compared up to 20,000 members. A task that
  uses anything larger fails, and names the `scope` to give.
- **Cost:** Up to ten times as much comparing after each task of such a plugin. Tasks that only read
  a larger one need `scope = "worker"`.
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_task_that_edits_a_large_container_fails`
