# Off Linux, a local scheduler refuses a dataframe that is already planned

Status: fixed

- **Found by:** reading what the guides said could not be done
- **Showed as:** `NotImplementedError` from `compute(scheduler="sync")` of `frame.shuffle(...).to_dask_array()`, made under a default client.
- **Cause:** Its graph has Slackwater's exchange by then, whose hashing, encoding and indexes were only native.
- **Fix:** `exchange/plain` now has all 31 loops, and the refusal is gone. They give the native ones' bytes, so rows come in the same order. Run on them, 316 of 317 tests of encodings, lookups and frames pass. The other cuts a section short, which can't happen within one process.
- **Cost:** Those for text and hash tables take a row at a time in Python. A new native loop needs a plain one, and a test says so.
- **Test:** `tests/exchange/test_plain.py::test_a_frame_that_is_already_planned_needs_none`, and `test_frames_have_the_same_bytes_without_it` there
