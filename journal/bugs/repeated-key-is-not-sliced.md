# A merge whose small side repeats a heavy key was not sliced

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError` for 12 million merged rows from a section of 3 MiB.
- **Cause:** The estimate took one merged row for each row of the large side.
- **Fix:** The matches are counted, and slices are cut by the rows that they give.
- **Cost:** A merge that might not fit hashes its smaller side's keys once more.
- **Test:**
  `tests/exchange/test_skew.py::test_a_key_that_both_sides_repeat_is_sliced_by_the_rows_that_it_gives`
