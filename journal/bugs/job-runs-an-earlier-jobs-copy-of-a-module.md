# A job runs an earlier job's copy of a module

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** One task wrote a module and the next imported it afresh. Every later job got the first job's code, which the last release did not do. A job whose module was saved again while it waited ran a version that was gone before its submission.
- **Cause:** `OnDisk._earlier` serves the last copy that the worker imported before the submission, without knowing that it was still the file's version then. Only the importing task's own writes are exempt.
- **Fix:** A copy is served only if it was seen to be current both before and after the submission, and otherwise the task fails and names the file. What any task has written is marked, and is run as it is: see [the decision](../one-version-of-a-module.md).
- **Test:** `tests/recall/test_old_answers.py::test_a_task_imports_the_module_that_the_task_before_it_wrote`, `tests/recall/test_old_answers.py::test_a_job_runs_no_version_that_was_gone_before_its_submission`
