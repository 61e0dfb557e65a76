# A worker that first imports a module after an edit gives the new version to an older job

Status: open

- **Found by:** the work on [one version of a module](../one-version-of-a-module.md)
- **Showed as:** If a module on the workers' disk is edited while a job runs, a worker that had not yet imported it runs the new code, and the others the old. Dask does the same. No such answer is cached, and a shipped module is not affected.
- **Cause:** A worker has copies only of the versions that it has imported.
- **Tried:** Nothing was built. To fail such a task would also fail one that writes a module and then imports it, and any task while a file server's clock is ahead. Workers would have to share their copies.
- **Test:** `tests/recall/test_versions.py::test_a_worker_that_first_imports_a_module_after_an_edit_runs_the_jobs_version`
