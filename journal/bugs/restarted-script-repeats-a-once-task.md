# A restarted script runs a finished `once` task again

Status: fixed

- **Found by:** scripts with `--restarts` that change their files in many ways
- **Showed as:** A script wrote a settings file, gave it to a `once` task, and was lost. Its next run wrote the file again, and the task ran twice.
- **Cause:** A task that can't be [taken over](../names-of-tasks.md) was submitted anew, `once` or not.
- **Fix:** A script whose `once` task may have begun [resumes or fails](../resuming-scripts.md), and names the task.
- **Test:** `tests/recall/test_restarts.py::test_one_that_cannot_resume_never_repeats_a_once_task`
