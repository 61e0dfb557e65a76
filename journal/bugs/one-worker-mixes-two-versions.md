# One worker still mixes two versions of a module in one answer

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** It did so when a link on the import path was moved during a job, when a zip file on it was replaced between jobs, and when an edit came before a task's own tasks or its later import.
- **Cause:** `task/uploads/on_disk.py` dates a change by the file's own time, does not watch `zipimport`, and copies only what has been imported. A task's own tasks count as submitted later than it.
- **Fix:** A change is dated by the links on its path too, and an archive counts as its modules' file. A later import of an edited file fails if the task has an old version of another. [A task's own tasks](tasks-own-tasks-run-a-later-edit.md) remain.
- **Test:** `tests/recall/test_old_answers.py::test_a_link_that_is_moved_does_not_reach_a_job_that_is_under_way`, `tests/recall/test_old_answers.py::test_an_archive_that_is_replaced_between_jobs_gives_its_new_version`, `tests/recall/test_old_answers.py::test_an_edit_reaches_neither_a_tasks_own_tasks_nor_its_later_imports`
