# The cache missed a file that `run` or a plugin had loaded

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A task that used a table from set-up gave the last night's answer after the table's file had changed.
- **Cause:** Set-up counted only by its pickle.
- **Fix:** The paths that set-up is sent are in every name. What it really reads is listed, and a task is kept only if its name has all of that in the version that was read.
- **Test:** `tests/recall/test_coverage.py::test_a_file_that_set_up_reads_counts` and `::test_what_a_module_has_kept_of_a_file_is_not_cached`
