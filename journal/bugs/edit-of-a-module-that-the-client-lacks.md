# An edit of a module that the client did not read can reach a job that is under way

Status: open

- **Found by:** the work on [a job's edition](../a-job-carries-its-modules.md)
- **Showed as:** The client lacks the workers' disk, or a task works out the module's name. A worker that first imports the module after an edit then runs the new code, and the others the old, as on Dask. No such answer is cached, and a shipped module is not affected.
- **Cause:** The job's edition lacks that file, so only each worker's own copies and its clock say what was there at the submission.
- **Tried:** Running the client's file of the same path would give each machine the client's `local_settings.py`. Failing on any file that is newer than its job would fail a deployment of equal bytes. The scheduler could record each job's first import of a file, at a round trip for each import. That was not built.
- **Test:** `tests/recall/test_editions.py::test_a_first_import_after_an_edit_runs_the_jobs_version_of_a_module_that_its_client_lacks`
