# An overwrite raises the error of a persisted partition that it does not write

Status: fixed

- **Found by:** an independent test of the latest fixes, which compared them with the release
- **Showed as:** One partition of a persisted frame had failed. Saving the others with
  `overwrite=True` raised its error.
- **Cause:** `_finish` in `writing/clearing.py` awaits the success of every future in the graph,
  before the graph is culled.
- **Fix:** Unless all have finished, the graph is culled first, so the write neither waits for the
  others nor raises their errors.
- **Test:**
  `tests/libraries/test_needless_refusals.py::test_an_overwrite_needs_only_the_persisted_partitions_that_it_writes`
