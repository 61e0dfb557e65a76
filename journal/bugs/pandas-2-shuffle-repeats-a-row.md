# With pandas 2, a shuffle repeated an oversized file's first row

Status: fixed

- **Found by:** an independent reading of what the code assumes of its libraries
- **Showed as:** One row too many, if the index was floats from 0.0.
- **Cause:** `frame[:0]` slices a float index by label there.
- **Fix:** Frames and series are sliced with `iloc` or `head`.
- **Test:** `tests/batches/test_exact.py::test_no_frame_is_sliced_by_label`
