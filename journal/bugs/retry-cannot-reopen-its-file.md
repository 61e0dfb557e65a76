# A retry fails if its task closed the open file that it was given

Status: open

- **Found by:** a test that passed only after its neighbour, and failed alone
- **Showed as:** One task returns `open(path, "w")`, and another writes to it and raises. Its retry failed with `DataLost`, where the last release succeeded.
- **Cause:** The file is opened again by a second run, which is fenced, and the failed run's rows are not its own.
- **Fix:** Only in part. A Python file that is still open, that no other future stands for, and that holds only what went through it, is emptied as it is given up.
- **Left:** One that the failed run has closed, or that a library has opened. Nothing shows whether others have written to those since. Open the file in the task that writes.
- **Cost:** None.
- **Test:** `tests/cluster/test_used_values.py::test_a_file_that_one_task_writes_has_its_rows_once`, whose last case is an expected failure
