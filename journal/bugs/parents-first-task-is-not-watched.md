# A task that reaches a parent as it forks is not watched

Status: fixed

- **Found by:** a test of replays beside a [tied plugin](../set-up-scopes.md)
- **Showed as:** A task wrote a file and was not marked, so its second run was no replay. A call of `client.run` could likewise pass for harmless.
- **Cause:** The worker says on the gate's page that a task has begun. A parent that was still forking its template then rested, which cleared that.
- **Fix:** The process says so again as it begins the task.
- **Test:** `tests/cluster/test_tied_plugins.py::test_a_replay_adds_no_row`
