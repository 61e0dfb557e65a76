# An edit of a module that the client did not read can mix two versions in a job

Status: fixed

- **Found by:** the work on [a job's edition](../a-job-carries-its-modules.md)
- **Showed as:** The client lacks the workers' disk, or a task works out the module's name. A worker that first imported the module after an edit then ran the new code, and the others the old, as on Dask.
- **Cause:** Only each worker's own copies and its clock said what was there at the submission.
- **Fix:** Tasks report what their process has imported, and [the scheduler fails a job](../what-a-job-has-imported.md) that has two versions of a module. A job [may still run the later one throughout](first-import-runs-a-later-edit.md).
- **Test:** `tests/recall/test_mixed_versions.py`
