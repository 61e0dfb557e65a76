# `text_blocks_to_pandas` failed if it was given bytes

Status: fixed

- **Found by:** Dask's own tests, run on a cluster
- **Showed as:** `AttributeError: 'bytes' object has no attribute 'func'`, in the client. No release had it.
- **Cause:** The planner of batches took every block for a task that reads a file.
- **Fix:** Bytes are passed on as they are.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_blocks_of_text_that_are_in_memory_already`
