# A fault run excused an empty frame that was made again in other bytes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** In fault seed 7113 a source of an exchange had two checksums, and all that followed
  was redone. Only the harness was changed, to excuse that.
- **Cause:** Not traced in that run. Equal frames often had other bytes. See
  [nullable-frame-diverges](nullable-frame-diverges.md).
- **Fix:** Frames are compared by meaning. The harness now excuses only results with two meanings,
  and fails a run in which a task before or after an exchange has two.
- **Cost:** None.
- **Test:**
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`,
  `tests/faults/test_checks.py::test_the_source_of_an_exchange_must_be_made_again_with_its_meaning`
