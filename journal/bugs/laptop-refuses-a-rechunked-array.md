# Off Linux, a local scheduler refused a rechunked array

Status: fixed

- **Found by:** reading what the guides said could not be done
- **Showed as:** `NotImplementedError` from `compute(scheduler="sync")` of an array that was rechunked, or a bag that was grouped, under a default client.
- **Cause:** Their exchanges are declared as they are built, and a local scheduler runs those with a native library.
- **Fix:** `exchange/plain` has the eight loops that they need. Swapping in Dask's own layers (`twins`) would have missed a pickled array, and one inside a delayed call or a dataframe.
- **Test:** `tests/exchange/test_plain.py`, which also compares the blocks' bytes with the native ones
