# A heavy key that repeats Arrow's own text was not sliced

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError` for a section of 2 MiB. Long text also failed with two hops, and
  under string functions.
- **Cause:** The estimate counted only `StringDtype`, and by characters. A slice was at least one
  piece, and string functions ran on the whole.
- **Fix:** Any Arrow column's longest value counts, in bytes. Pieces are cut up, and string
  functions that go row by row run on each slice.
- **Cost:** None.
- **Test:**
  `tests/exchange/test_skew.py::test_long_text_is_sliced_within_a_piece_and_through_string_functions`
