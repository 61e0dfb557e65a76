# An edit of an empty module fails a job that waits

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** A line was added to an empty `__init__.py`, and an earlier job failed for lack of a copy that its worker had. The last release ran it.
- **Cause:** `as_of` in `system/module_copies.py` returns empty bytes both for an empty copy and for none.
- **Fix:** An empty copy is given as a blank line, and so is told from none.
- **Test:** `tests/recall/test_plain_programs.py::test_a_job_that_waits_runs_a_module_that_was_empty`
