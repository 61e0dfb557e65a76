# An exchange's block was taken to differ when it was made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A shuffle of a frame with a timestamp beside a category raised `ResultDiverged`
  after one kill.
- **Cause:** A block holds a pickle of its frame's form, which writes a dtype once or twice
  according to pandas' caches. Blocks had no meaning.
- **Fix:** A source's block has the meaning of its frame, or of its pickled pieces. A regrouped
  block and a survey follow from their inputs alone, so theirs is a constant. See
  [nullable-frame-diverges](nullable-frame-diverges.md).
- **Cost:** Each source is hashed once more.
- **Test:**
  `tests/serialization/test_meanings.py::test_processes_with_unlike_pasts_agree_on_every_type`,
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`
