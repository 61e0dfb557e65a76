# A paged task with many busy threads failed, though it could have gone on

Status: fixed

- **Found by:** a test of [uncounted threads](uncounted-threads-pass-the-cap.md), on crowded cores
- **Showed as:** 200 threads filled twice the cap. In half of the runs the task raised `TaskMemoryError`, which blamed shared memory, stacks or other programs.
- **Cause:** The threads brought pages back between a page-out and the measure that follows it. That was then taken for the least that the process could hold, so no further page-out was due.
- **Fix:** The least is what the page-out itself has counted.
- **Test:** `tests/cluster/test_crowds.py::test_many_that_fill_at_once_keep_to_the_cap`
