# A job can mix two versions of a module through an object that another job has left in a library

Status: open

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** A worker joins during a job with a later version of a module. There, another job's task leaves an object of that module in a library's global. The first job's task finds it and imports nothing, so the answer has both versions.
- **Cause:** Calling an object's method reads no attribute of its module, so `task/uploads/uses.py` sees no use. It searches only the worker's own attributes, and not within a library's objects.
- **Tried:** Reporting for every task catches it, but [fails jobs that import nothing](edit-fails-a-job-that-imports-nothing.md). A profile function would see the call, but would slow every Python call of those jobs, and was not built.
- **Test:** `tests/recall/test_unseen_uses.py::test_an_object_that_a_task_has_left_mixes_no_job[library]`
