# With a tied plugin, a call waits for the running task, and two tasks that meet unseen never end

Status: open

- **Found by:** a test whose task waited for a file that the client made after `client.run`
- **Showed as:** The call waited for the task, and the task for the file. So would two tasks on one worker that meet through a file or a socket. It is new: 0.5 ran them side by side.
- **Cause:** A [tied plugin](../set-up-scopes.md)'s process does one thing at a time. Only waits through Slackwater's own locks, queues, events and futures are seen, and those end in an error.
- **Fix:** In part. A call that has waited for 30 s raises `LimitExceeded`, which names the plugin, and so does registering or unregistering one. It does so behind any long task, even one that would have ended, whereas 0.5 answered while its slots were busy. Two tasks still hang, as a task that waits for another looks like any long one. `register_plugin` warns that tasks run one at a time. Declare a scope.
- **Tried:** A thread now serves [a waiting task's descendants](../guests.md), but can't serve these. A call would see the running job's variables and modules, its timers and signal handlers would go as that task ended, and the template could not be forked after it, so scripts and replays would lack what it did. An unrelated task would share the other's marks and fence. In a fork, either would miss the rows. All of those would be silent, so the error stays.
- **Test:** `tests/cluster/test_tied_plugins.py::test_a_call_is_answered_while_a_task_runs`, and `test_a_call_that_a_task_keeps_waiting_fails_and_names_the_plugin` for the error
