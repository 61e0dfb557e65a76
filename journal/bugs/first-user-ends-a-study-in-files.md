# The first `user add` ends Optuna storages that may write files

Status: open

- **Found by:** reading the code, for [storages in memory](first-user-ends-a-running-study.md)
- **Showed as:** A storage that was given any other object raises `DataLost` in clients and tasks that
  first use it after the cluster's first user was added. Those that were using it go on.
- **Cause:** Their calls go to a new process, which Landlock confines, and which lacks the object.
- **Fix:** None. Passing their calls to the old process would hand the cluster's token to anyone with
  the workers' one, and Landlock can't confine threads that are already running. A copy of the object
  would part from the original if its state is in memory, and could not write if that is in a file.
  A database server's URL outlasts the first user, and so does the default storage.
- **Test:** `tests/libraries/test_optuna_calls.py::test_a_study_outlasts_the_first_user`
