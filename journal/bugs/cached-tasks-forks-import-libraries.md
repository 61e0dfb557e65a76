# The forks for cached tasks each import pandas again

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** On a worker with one slot, 20 cached tasks that each read a Parquet file took 11 s with forks, and 13 s without.
- **Cause:** The template had only our own modules. Libraries are shared if several slots' copies would be large, and one slot has one copy at a time.
- **Fix:** That template also imports the libraries that tasks have. Those 20 tasks now take 2.4 s.
- **Test:** `tests/recall/test_surroundings.py::test_those_forks_have_the_libraries_that_earlier_tasks_imported`
