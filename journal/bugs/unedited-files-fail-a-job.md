# Files that nobody has edited fail a job as two versions of a module

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** Tasks loaded each customer's rules with `exec_module`, under one name, and one file was written after the submission. Or each machine had its own `settings.py`, and one was written again unchanged.
- **Cause:** Reports went by a module's name, and by its file's time alone.
- **Fix:** A file that a task loads for itself is not reported. Nor is one called newer if the edition or the worker's copy shows that it had the same bytes.
- **Test:** `tests/recall/test_bystanders.py::test_two_files_that_tasks_load_under_one_name_are_no_two_versions`, and the next
