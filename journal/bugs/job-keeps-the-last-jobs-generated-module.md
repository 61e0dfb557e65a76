# A job runs the module that the job before it generated

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** One task writes a module, and the next imports it. The second such job got the first's version, even after `restart`. The last release does the same.
- **Cause:** `begin_task` in `task/uploads/on_disk.py` looks at files once for each submission, which is before the module is written.
- **Fix:** A task that writes a module touches its root folder. Each task looks at the roots of its process's modules, and at the files if one has changed.
- **Test:** `tests/recall/test_plain_programs.py::test_a_task_imports_what_the_one_before_it_wrote_though_a_job_before_did`, `tests/recall/test_editions.py::test_a_task_replaces_a_module_that_its_job_has_used`
