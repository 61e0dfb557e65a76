# A task process began too large

Status: fixed

- **Found by:** The test suite, in a fresh clone
- **Showed as:** `test_the_process_starts_small` failed in about one run of three: the process held 15.9 to 16.04 MiB, against a bound of 16.
- **Cause:** Fixes had added modules to those that every task process loads.
- **Fix:** It no longer loads `queue`, `heapq` and `glob`, and begins at 15.8 MiB. Little room is left for more.
- **Test:** `tests/task/test_process.py::test_the_process_starts_small`
