# A job that has yet to import a module runs an edit that came after its submission

Status: open

- **Found by:** the work on [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A job waits, and a module that its edition lacks is edited. If no task of the job has run the earlier version, and its worker has no copy or hears of the job only after the edit, the whole job runs the later one, as on Dask. No such answer is cached.
- **Cause:** A file's time shows that it was written, and not that it had other bytes, or existed at all.
- **Tried:** Failing on any file that is newer than its job would fail a worker that has just checked its code out, a deployment of equal bytes, and a library that generates a module in one running task and imports it in another.
- **Left:** The scheduler keeps the reports only in memory, and does not judge results that it hears of after its restart. A job can then mix two versions. So can one whose workers each import only one of two files that were edited together. Both need modules that the edition lacks: the client has another disk, or their names are worked out.
- **Test:** `tests/recall/test_editions.py::test_a_first_import_after_an_edit_runs_the_jobs_version_of_a_module_that_its_client_lacks`, and `tests/recall/test_bystanders.py::test_two_edited_files_whose_names_are_worked_out_mix_no_job`
