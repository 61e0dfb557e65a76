# A sliced merge was taken to differ when a larger worker made it again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A persisted skewed merge with text raised `ResultDiverged`.
- **Cause:** The layout of its Arrow column follows the slices, which follow the cap.
- **Fix:** The meaning of Arrow values ignores chunks, offsets and bytes under nulls
  (`serialization/arrow.py`).
- **Cost:** None beyond that hash.
- **Test:** `tests/serialization/test_meanings.py::test_arrow_chunks_and_offsets_are_of_no_account`
