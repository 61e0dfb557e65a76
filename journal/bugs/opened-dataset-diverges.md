# An opened netCDF dataset or a fitted vectorizer can't be made again

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** `ResultDiverged` after a lost worker, though the values were equal. The last release does the same.
- **Cause:** xarray's file manager and locks have random names, and scikit-learn's vectorizers keep an address.
- **Fix:** Meanings leave those out. No general rule can tell them from data. A fitted search still differs, as its timings are part of its answer.
- **Cost:** None.
- **Test:** `tests/serialization/test_meanings.py::test_addresses_and_random_names_within_libraries_objects_are_of_no_account`
