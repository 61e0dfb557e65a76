# Off Linux, a local scheduler refuses a dataframe that is already planned

Status: open

- **Found by:** reading what the guides said could not be done
- **Showed as:** `NotImplementedError` from `compute(scheduler="sync")` of `frame.shuffle(...).to_dask_array()`, made under a default client. The message says how to avoid it.
- **Cause:** Its graph has Slackwater's exchange by then, whose hashing, encoding and indexes are only native.
- **Fix:** None yet. Next: those loops in `exchange/plain`. Until then, make it within `dask.config.set(scheduler=...)`.
- **Test:** `tests/exchange/test_plain.py::test_a_frame_that_is_already_planned_needs_none`
