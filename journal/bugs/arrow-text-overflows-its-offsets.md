# An output with over 2 GiB of Arrow text could not be joined

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** By reading the code: the cast to 32-bit offsets would raise, and so would pandas'
  pickle.
- **Cause:** Both put all the text in one chunk.
- **Fix:** It is joined and stored in as many chunks as it needs. This is tested with the limit
  lowered.
- **Cost:** None.
- **Test:**
  `tests/serialization/test_meanings.py::test_arrow_text_past_32_bit_offsets_is_exchanged_and_stored_in_chunks`
