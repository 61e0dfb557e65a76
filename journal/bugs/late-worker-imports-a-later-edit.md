# A worker that first imports a module after an edit gives the new version to an older job

Status: fixed

- **Found by:** the work on [one version of a module](../one-version-of-a-module.md)
- **Showed as:** If a module on the workers' disk is edited while a job runs, a worker that had not yet imported it runs the new code, and the others the old. Dask does the same. No such answer is cached, and a shipped module is not affected.
- **Cause:** A worker has copies only of the versions that it has imported.
- **Fix:** The job's [edition](../a-job-carries-its-modules.md) has the source. Where the client lacks the workers' disk, [the job fails](edit-of-a-module-that-the-client-lacks.md).
- **Test:** `tests/recall/test_versions.py::test_a_worker_that_first_imports_a_module_after_an_edit_runs_the_jobs_version`
