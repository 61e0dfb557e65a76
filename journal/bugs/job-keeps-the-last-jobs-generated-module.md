# A job runs the module that the job before it generated

Status: open

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** One task writes a module, and the next imports it. The second such job got the first's version, even after `restart`. The last release does the same.
- **Cause:** `begin_task` in `task/uploads/on_disk.py` looks at files once for each submission, which is before the module is written.
- **Test:** `tests/recall/test_plain_programs.py::test_a_task_imports_what_the_one_before_it_wrote_though_a_job_before_did`
