# A broadcast of integers or zeros was loaded with every item written out

Status: fixed

- **Found by:** recreating a public report about `xr.broadcast`
- **Showed as:** A map of 0.5 MiB, broadcast over 2,000 days, raised `TaskMemoryError` for 1,000 MiB.
- **Cause:** It was stored once but loaded dense, so that a task could write to it.
- **Fix:** Every broadcast stays a view. A payload's first step says so, and a release's task, whose
  checksum is on record, stores it as before.
- **Cost:** As on one machine, a task can't write to a stored block of `da.zeros`.
- **Test:** `tests/serialization/test_views.py::test_a_broadcast_stays_a_view_that_can_only_be_read`
