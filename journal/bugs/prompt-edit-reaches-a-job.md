# An edit of a module just after a job's submission can reach that job

Status: open

- **Found by:** a test that failed once on a busy machine
- **Showed as:** A module on the workers' disk was saved again moments after a job was submitted. The job ran the later version, and no one was told.
- **Cause:** Likely, but not shown: a worker dates a submission late, by as long as a task takes to reach it, so the edit counts as the earlier of the two.
- **Fix:** None yet.
- **Test:** `tests/recall/test_old_answers.py::test_a_job_runs_no_version_that_came_just_after_its_submission`
