# An edit fails a job that does not import the module

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A graph of plain functions failed with "rates.py has changed", as another client had edited that and used it. If a process with a live object or a plugin's thread had the old version, every later graph failed.
- **Cause:** A process reported all that it had imported, for any job, even a file that had since been removed.
- **Fix:** A process gives way if it has imported a newer file for another client or a later job. One that can't end, or whose worker came with that file, watches whether the task reads an attribute of any of the user's modules (`task/uploads/uses.py`), and otherwise reports nothing. A removed file is left out.
- **Left:** [A job that uses other modules](edit-fails-a-job-of-other-modules.md) can still fail there.
- **Test:** `tests/recall/test_bystanders.py::test_anothers_edit_fails_only_a_job_that_imports_the_module`, and those after it
