# A retry fails if its task wrote to an open file that another task returned

Status: stated limit

- **Found by:** a test that passed only after its neighbour, and failed alone
- **Showed as:** One task returns `open(path, "w")`, and another writes to it and raises. Its retry fails with `DataLost`, where the last release succeeded.
- **Cause:** The file is opened again by a second run, which is fenced, and the failed run's rows are not its own.
- **Fix:** None. Open the file in the task that writes.
- **Tried:** Emptying the file as it is given up. That was undone, as it lost the rows that other tasks had written through another future, or through a handle that the process had cached.
- **Cost:** None.
- **Independent review:** Confirmed. Only emptying the file gives the retry a fresh handle, and the task that opened it has finished, so it may not change the file again. The error comes before any harm. [The rules](../live-objects.md#unpicklable-results) state it.
- **Test:** `tests/cluster/test_used_values.py::test_a_retry_fails_and_leaves_an_open_file_that_its_task_wrote_to`
