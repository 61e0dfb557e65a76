# The tasks that a task submits run a later edit of a module than it does

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** A module on the workers' disk is edited while a task runs. The tasks that it then submits run the new code, so its answer has both versions. No such answer is cached, and a shipped module is not affected.
- **Cause:** They count as submitted later than it.
- **Fix:** They inherit its [edition](../a-job-carries-its-modules.md), with the versions that its process has imported. What it has written itself is run as it is.
- **Test:** `tests/recall/test_old_answers.py::test_an_edit_reaches_neither_a_tasks_own_tasks_nor_its_later_imports`, `tests/recall/test_editions.py::test_a_tasks_own_tasks_run_its_version_of_a_module_that_its_client_lacks`
