# A shuffle garbled categories, and wrote past its buffer

Status: fixed

- **Found by:** an independent test of dataframes and the client
- **Showed as:** With over 127 categories, rows came back with other categories, a task process died
  of a corrupted heap, or the job raised `ValueError`.
- **Cause:** pandas gives an empty group-by codes of one byte, whatever its categories. The exchange
  took their width from `meta`, and checked its buffer against a width that was rounded down.
- **Fix:** Codes travel in the width that their categories imply. Before each native copy, every
  piece's length is checked against its rows, and their sum against the real buffer
  (`exchange/rows.py`).
- **Cost:** A few NumPy calls for each column of each output.
- **Test:**
  `tests/exchange/test_together.py::test_codes_of_another_width_than_their_categories_imply`,
  `tests/exchange/test_pieces.py::test_pieces_of_different_widths_are_refused`
