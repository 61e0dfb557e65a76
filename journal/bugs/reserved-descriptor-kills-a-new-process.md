# A task process dies as it starts if its link has one particular descriptor

Status: fixed

- **Found by:** a test process that had many files open
- **Showed as:** `Bad file descriptor`, before the first task. A worker with many peers could meet it.
- **Cause:** The process reserves a fixed number for its view of uploaded files, and so closed what it
  had inherited under that number.
- **Fix:** It first moves its link and its arena to the lowest free numbers.
- **Cost:** none
- **Test:** `tests/task/test_start.py`
