# The cache misses a change to a package that is installed only on the workers

Status: fixed

- **Found by:** the work on [what a name covers](../what-a-name-does-not-cover.md)
- **Showed as:** The old answer comes after a package changes on the workers and not on the client. Workers' variables and preloads, and what another client's `run` has left, are not seen either. `slackwater cache clear` ends it.
- **Cause:** A name has the client's installed packages, and a task's reads of installed files are left out.
- **Fix:** The scheduler asks up to eight workers for [a digest of their packages](../cache-asks-the-workers.md) at each cached submission, and names have those. A result is kept only if its process ran one of them. Workers' variables and preloads, and another client's `run`, are still left to the user's word.
- **Test:** `tests/recall/test_coverage.py::test_a_package_that_only_workers_have_counts`, and the first three in `tests/recall/test_surroundings.py`
