# An empty partition with large categories could not be sorted

Status: fixed

- **Found by:** Dask's own tests, with batches forced on small frames
- **Showed as:** `AttributeError: 'NoneType' object has no attribute 'index'`. No result was wrong.
- **Cause:** A partition's size counts its categories, so one with no rows could be too large. Its spool then had no sample row.
- **Fix:** A partition with no rows is never cut.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_an_empty_partition_whose_categories_are_too_large`
