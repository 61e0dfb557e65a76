# A dataset could not be made again after an upgrade of pandas

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A frame that was read under pandas 3.0 raised `ResultDiverged` under 3.1.
- **Cause:** Its checksum covered pandas' private fields.
- **Fix:** The meaning of pandas' objects comes from their labels, types and values alone
  (`serialization/frames.py`). A result that 0.3 last made has no meaning on record, so it is still
  compared by its bytes.
- **Cost:** None.
- **Test:** `tests/upgrade/test_later_pandas.py::test_a_dataset_is_made_again_under_a_later_pandas`
