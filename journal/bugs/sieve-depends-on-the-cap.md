# A sieve that was made again on another worker could differ

Status: fixed

- **Found by:** reading the code
- **Showed as:** nothing that was seen. With unequal caps, a lost sieve could come back as none, so that blocks which were made again
  had more rows than before, and counted as a new generation. The merge's rows were the same.
- **Cause:** Each task compared the number of keys with its own worker's cap.
- **Fix:** The client takes the limit from the workers' mean cap, and it is part of the sieve's name.
- **Cost:** none
- **Test:** `tests/lookups/test_sieves.py::test_keys_that_would_not_fit_make_no_sieve`
