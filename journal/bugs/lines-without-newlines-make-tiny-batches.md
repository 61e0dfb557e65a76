# A large CSV file with no line feeds was read a few rows at a time

Status: fixed

- **Found by:** random programs over untidy files
- **Showed as:** A job that did not end in four minutes, against under a second on one machine.
- **Cause:** A line's length was estimated from line feeds alone, so it seemed to be up to a megabyte.
- **Fix:** Carriage returns and the reader's `lineterminator` count too.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_batches_of_text_are_as_long_whatever_ends_its_lines`
