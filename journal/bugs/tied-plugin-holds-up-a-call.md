# With a tied plugin, a task that waits for `client.run` or another task unseen never ends

Status: open

- **Found by:** a test whose task waited for a file that the client made after `client.run`
- **Showed as:** The call waited for the task, and the task for the file. So would two tasks on one worker that meet through a file or a socket. It is new: 0.5 ran them side by side.
- **Cause:** A [tied plugin](../set-up-scopes.md)'s process does one thing at a time. Only waits through Slackwater's own locks, queues, events and futures are seen, and those end in an error.
- **Fix:** None yet. `register_plugin` warns that tasks run one at a time. Declare a scope. Next: answer calls on a thread of that process.
- **Test:** `tests/cluster/test_tied_plugins.py::test_a_call_is_answered_while_a_task_runs`
