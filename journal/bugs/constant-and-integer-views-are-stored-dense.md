# Constant blocks and views of integers gave other last digits

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** `da.full(shape, 0.1) @ v`, and the mean of large integers from `from_array`,
  differed from one machine's.
- **Cause:** Both were loaded dense, and NumPy adds in an order that follows the strides.
- **Fix:** A broadcast of one float other than zero stays a broadcast, and a view of 64-bit integers
  keeps its gaps. A payload's first step says so, and a release's task, whose checksum is on record,
  stores them as before.
- **Cost:** As on one machine, a task can't write to a stored block of `da.ones` or `da.full` of
  floats. A payload is three bytes longer.
- **Test:** `tests/graph/test_last_digits.py`
