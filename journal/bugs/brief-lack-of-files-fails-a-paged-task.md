# A moment at the limit of open files failed a paged task

Status: fixed

- **Found by:** `test_memory_that_could_not_be_cleared_is_not_taken_for_zeros`, once in a crowded run
- **Showed as:** "It has so many files open that none is left for that", though the task had reached the limit for only one call.
- **Cause:** Found by reading, as it did not repeat. A page-out that could have waited, or a look for pages to read ahead, may fall in that moment, and its error was final.
- **Fix:** Reading ahead is skipped then, and a page-out waits while the task is within its limit.
- **Test:** `tests/cluster/test_paging.py::test_memory_that_could_not_be_cleared_is_not_taken_for_zeros`
