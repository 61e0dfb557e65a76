# A restarted script runs a finished `once` task again

Status: fixed

- **Found by:** scripts with `--restarts` that change their files in many ways
- **Showed as:** A script wrote a settings file, gave it to a `once` task, and was lost. Its next run wrote the file again, and the task ran twice.
- **Cause:** A task that can't be [taken over](../names-of-tasks.md#a-script-that-starts-again) was submitted anew, `once` or not.
- **Fix:** The next run is told which `once` calls have run. If it makes one that it can't take over, the submission raises `ClusterError` and names the task. That includes Dask's writers that are `once`.
- **Left:** A call [whose input has been made again](restarted-script-repeats-writers.md) is not recognized.
- **Test:** `tests/recall/test_restarts.py::test_a_once_task_that_cannot_be_taken_over_is_refused`
