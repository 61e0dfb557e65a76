# A transposed array with a new axis is stored in another order

Status: fixed

- **Found by:** an independent test of the fixes to values and merges
- **Showed as:** a task returns `x.T[None]`, and the next task's sums differ from one machine's in their last bits. Without the new axis they agree.
- **Cause:** `serialization/values.py` kept the order of axes only if no stride was 0, and an axis added with `None` has that stride.
- **Fix:** Axes of length 1 are left out of that check. Tasks of earlier releases store as they did.
- **Cost:** none
- **Test:** `tests/exchange/test_layouts.py::test_a_transposed_array_is_added_as_on_one_machine`
