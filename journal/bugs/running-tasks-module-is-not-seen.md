# A module that a running task has rewritten is run in its old version by other tasks

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** One task rewrote a module, set an `Event` and went on. Another waited for that, imported the module, and got the version from its submission.
- **Cause:** A task's files were marked as its work only when it ended. And the client had found the module's name in the reader's bytecode, so it sent the old source.
- **Fix:** They are also marked before the task changes an `Event`, a `Queue` or a `Variable`, or releases a lock. [Nothing is searched for](../what-a-job-has-imported.md) any more.
- **Left:** If the writer signals by some means outside the cluster, and the client or the worker already had the module, the reader runs that earlier version, as a process that has imported it does.
- **Test:** `tests/recall/test_editions.py::test_a_task_runs_the_module_that_one_which_is_still_running_has_written`, and the next
