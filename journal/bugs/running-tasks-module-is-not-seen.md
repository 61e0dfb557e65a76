# A module that a running task has rewritten is run in its old version by other tasks

Status: open

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** One task rewrote a module, set an `Event` and went on. Another waited for that, imported the module, and got the version from its submission.
- **Cause:** A task's files are marked as its work only when it ends. Until then the write looks like a user's edit. The writer's own tasks do get the new version.
- **Fix:** None yet. The gate would have to mark a module as it is closed. Make the second task depend on the first.
- **Test:** `tests/recall/test_editions.py::test_a_task_runs_the_module_that_one_which_is_still_running_has_written`
