# An edit of a module just after a job's submission can reach that job

Status: fixed

- **Found by:** a test that failed once on a busy machine
- **Showed as:** A module on the workers' disk was saved again moments after a job was submitted. The job ran the later version, and no one was told.
- **Cause:** A worker dated a submission late, by as long as a task took to reach it, so the edit counted as the earlier of the two.
- **Fix:** The client reads the module as it submits, and the job's [edition](../a-job-carries-its-modules.md) names that version. No clock is compared.
- **Test:** `tests/recall/test_old_answers.py::test_a_job_runs_the_version_from_between_two_edits`
