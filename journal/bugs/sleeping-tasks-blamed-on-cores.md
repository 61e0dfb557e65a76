# A report says that the cores are the limit of tasks that only sleep

Status: fixed

- **Found by:** a test that failed on a busy machine
- **Showed as:** `test_full_cores_are_named_as_the_limit_only_for_tasks_that_compute` failed in 1 of 4 runs that shared one core.
- **Cause:** Two looks at a job's tasks were enough for a verdict, and new task processes do compute while they start.
- **Fix:** It takes twelve.
- **Cost:** The verdict comes up to 4 s later.
- **Test:** `tests/observe/test_answers.py::test_full_cores_are_named_as_the_limit_only_for_tasks_that_compute`
