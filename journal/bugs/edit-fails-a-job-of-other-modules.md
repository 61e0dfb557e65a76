# Two versions of a module can fail a job that uses only the user's other modules

Status: open

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A worker joins during a job with a later version of a module, and imports it for another job. The first job fails and names that file, though it imports only other modules of the user's. The same holds in a process that can't end, and for two waiting jobs of one client. A machine that joins with a `settings.py` of its own also fails a job that imports it.
- **Cause:** The modules that a job uses may hold something of that one, by `from rates import RATE`, which no hook sees. And a new machine's file has no earlier version to compare.
- **Tried:** Reporting only the modules whose attributes a task reads would let such a job mix versions. Ending the process would cost a new machine one for each job's turn.
- **Test:** `tests/recall/test_bystanders.py::test_a_new_workers_version_fails_only_a_job_that_imports_it[old_rates_b-answer2]`
