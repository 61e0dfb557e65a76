# A large CSV file sorted the categories that the user gave

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** Other codes, and groups in another order.
- **Cause:** Each chunk's categories were united and sorted, as pandas does with those that it infers.
- **Fix:** Categories that are the same as the earlier chunks' are left alone.
- **Test:** `tests/batches/test_exact.py::test_given_categories_keep_their_order`
