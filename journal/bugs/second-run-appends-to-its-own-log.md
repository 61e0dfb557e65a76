# A second run appends to a log that it has made itself

Status: fixed

- **Found by:** an independent test of second runs
- **Showed as:** A task opened a scratch log twice with `mode="w"`, and returned its text. After a lost worker it returned both lines, and that was accepted, since nobody had seen the first value.
- **Cause:** In a second run `logging` appended, and put off rotation, whoever had made the file.
- **Fix:** It does so only if the fence would stop the run from removing the file or one of its backups.
- **Cost:** none.
- **Test:** `tests/task/test_fence.py::test_but_it_empties_or_rotates_a_log_of_its_own`
