# A write of over a million parts is refused

Status: fixed

- **Found by:** a review of the night at its real width
- **Showed as:** xarray's `to_zarr(compute=False)` of 1,010,000 chunks raised `GraphError`, and told its user to combine them in stages.
- **Cause:** Its last task takes every write. The limit on inputs was checked before they were put in packs, which makes it needless.
- **Fix:** Only an exchange of one step has that limit. A long list of released keys is sent in pages.
- **Cost:** none
- **Test:** `tests/graph/test_fan_in.py::test_a_task_may_take_over_a_million_inputs`
