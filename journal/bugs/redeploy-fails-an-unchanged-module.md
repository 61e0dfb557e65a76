# A deployment fails a job's later import of a module that it left the same

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** During a job, one module got a new comment and another was written again with the same bytes. The job's first import of the second failed. The last release gave the right answer.
- **Cause:** A worker has copies only of what it has imported, so `_may_be_mixed` in `task/uploads/on_disk.py` can't tell that the bytes are the same.
- **Fix:** The job's [edition](../a-job-carries-its-modules.md) has the digest of each module that its client has imported, and a worker copies those beside the ones that it names. So equal bytes are seen to be equal.
- **Test:** `tests/recall/test_plain_programs.py::test_a_module_that_is_deployed_again_unchanged_fails_no_job`
