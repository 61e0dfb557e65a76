# A rechunk of a large transposed chunk changed later sums

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** 99,516 of 120,000 means differed in their last digits.
- **Cause:** Dask copies a slice of half a chunk or less into C order. Our pieces kept the transposed order.
- **Fix:** The blocks are put in C order. A rechunk that takes more than half of some chunk is left as it is, since that order is not known.
- **Test:** `tests/batches/test_arrays.py::test_a_rechunk_of_a_transposed_array_lies_as_dasks_does`
