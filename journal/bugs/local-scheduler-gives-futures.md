# A persisted frame gives futures for rows if a local scheduler computes it

Status: open

- **Found by:** Dask's own tests, run on a cluster
- **Showed as:** `frame.persist().compute(scheduler="sync")` is a series of futures, with no error. Dask's own cluster raises `ValueError`. Release 0.5 has it too.
- **Cause:** To Dask's local schedulers, a future in a graph is a value like any other.
- **Fix:** None yet. `compute` would have to look for futures in a graph that is not for a cluster, and then fetch them or raise.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_local_scheduler_gives_a_persisted_frames_rows_or_raises`
