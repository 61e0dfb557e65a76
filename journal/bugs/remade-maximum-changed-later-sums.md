# A sum after a maximum that was taken in pieces had other last digits

Status: fixed

- **Found by:** random programs, with the size at which arrays are cut lowered
- **Showed as:** `x.T.max(axis=1).sum(axis=0)` differed from one machine's in its last digits.
- **Cause:** NumPy's maximum keeps its input's memory order, but the pieces were joined in C order.
- **Fix:** Only choices whose results are always in C order are taken in pieces.
- **Test:** `tests/batches/test_arrays.py::test_a_later_sum_adds_in_the_same_order`
