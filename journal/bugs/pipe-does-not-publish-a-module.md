# A module that a running task has rewritten is not seen after a signal from outside the cluster

Status: open

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** One task rewrites a module, signals through a pipe or a file, and goes on. Another then imports the module, and gets the version from its submission, if the edition or the worker has that.
- **Cause:** A task's files are marked as its work only when it ends, or uses an `Event`, a `Queue`, a `Variable` or a lock. Until then its write looks like an edit.
- **Tried:** With no search for imports, fewer jobs had the earlier version, but [others mixed versions](import-in-a-body-has-no-edition.md).
- **Test:** `tests/recall/test_editions.py::test_a_task_runs_the_module_that_one_which_is_still_running_has_written[True]`
