# Rows that tasks write to set-up's C stream are lost

Status: fixed

- **Found by:** a plugin that calls `fopen`
- **Showed as:** None of 60 rows reached the file.
- **Cause:** Only Python's files were flushed after a task.
- **Fix:** C's are too, if set-up left a descriptor without a Python file.
- **Cost:** One `fflush` for each task of such a worker.
- **Test:** `tests/cluster/test_ordinary_plugins.py::test_each_row_is_written_once`
