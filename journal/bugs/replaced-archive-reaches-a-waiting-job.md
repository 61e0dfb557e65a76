# An archive that is replaced reaches a job that waits

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** A zip file on the import path was replaced after a submission, and the job ran the new code with no error. The last release ran the old.
- **Cause:** `begin_task` in `task/uploads/on_disk.py` ends the process that has the job's version, but `_note_archive` neither keeps a copy nor raises.
- **Fix:** The worker keeps a copy of an archive too, so a process that has the job's version goes on. One that would have to import from the copy raises.
- **Test:** `tests/recall/test_plain_programs.py::test_an_archive_that_is_replaced_does_not_reach_a_job_that_waits`
