# A module that a running task has rewritten is run in its old version by other tasks

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** One task rewrote a module, set an `Event` and went on. Another waited for that, imported the module, and got the version from its submission.
- **Cause:** A task's files were marked as its work only when it ended. And the client had found the module's name in the reader's bytecode, so it sent the old source.
- **Fix:** They are also marked before the task changes an `Event`, a `Queue` or a `Variable`, or releases a lock.
- **Left:** [A signal from outside the cluster](pipe-does-not-publish-a-module.md) marks nothing.
- **Test:** `tests/recall/test_editions.py::test_a_module_that_a_running_task_has_rewritten_counts_once_that_sets_an_event`
