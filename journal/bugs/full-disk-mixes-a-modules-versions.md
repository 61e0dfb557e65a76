# A full spill disk lets an edit reach a job that is under way

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A job imported a module that only its worker has, and the module was then edited. Its tasks gave `[1, 1, 22, 22, 22, 22]`, with no error. With room on the disk they all gave 1, as they do on 5f49bce7.
- **Cause:** `Copies.add` (`system/module_copies.py`) ignores a write that the disk refuses, so the module looks as if it had never been imported. `OnDisk.begin_task` ends the process that has the job's version, and `_may_be_mixed` finds no other version, so the next process runs the present file.
- **Fix:** A process that has the job's version now goes on, unless a task has rewritten one of its modules. If a new one runs the edit, [the scheduler](../what-a-job-has-imported.md) fails the job.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_an_edit_reaches_no_job_that_had_imported_the_module_on_that_worker`
