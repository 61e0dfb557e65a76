# A stored masked array lost its hard mask, or gained a mask

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** An assignment overwrote protected cells, and a `float32` result became `float64`,
  with no error.
- **Cause:** NumPy's pickle drops `hard_mask`, and fills in `nomask`.
- **Fix:** The data, the mask and the other attributes are stored as they are
  (`serialization/masks.py`).
- **Cost:** None. The data is no longer copied into the pickle.
- **Test:** `tests/serialization/test_views.py::test_a_hard_mask_stays_hard`,
  `test_an_absent_mask_stays_absent`
