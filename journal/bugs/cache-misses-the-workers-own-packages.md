# The cache misses a change to a package that is installed only on the workers

Status: open

- **Found by:** the work on [what a name covers](../what-a-name-does-not-cover.md)
- **Showed as:** The old answer comes after a package changes on the workers and not on the client. Workers' variables and preloads, and what another client's `run` has left, are not seen either. `slackwater cache clear` ends it.
- **Cause:** A name has the client's installed packages, and a task's reads of installed files are left out.
- **Tried:** Nothing was built. To demand the client's packages on the workers would end caching for most laptops. To put the workers' into the name fails on a cluster that scales from none. A kept result should record its worker's packages, which changes the state folder's format.
- **Test:** `tests/recall/test_coverage.py::test_a_package_that_only_workers_have_counts`
