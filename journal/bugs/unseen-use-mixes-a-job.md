# A job mixes two versions of a module that it uses without an import

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A worker joined during a job with a later version of a module, and imported it for another job. The first job then gave `[1, 22]`, one number from each version. Its task had used an input that stayed loaded, a model on `get_worker()`, or a pool of forks.
- **Cause:** The process reported its versions only if a task read an attribute of one of the user's modules. None of these reads any in that process, and nor does a function that another group's task has loaded.
- **Fix:** Each now counts as a use: a kept input that may have something of those modules, an object of theirs on the worker, and a fork. Loaded functions are forgotten after any task that may have used one.
- **Cost:** Where two versions do exist, a job that forks or has such an object nearby fails, though it might have used neither. In a process with a doubtful version, a group that uses none loads its functions again after each other task.
- **Left:** [An object that is left elsewhere](object-left-in-a-library-mixes-a-job.md).
- **Test:** `tests/recall/test_unseen_uses.py`
