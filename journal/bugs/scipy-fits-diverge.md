# A frozen distribution and a spline were taken to differ when they were made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `ResultDiverged` after one kill.
- **Cause:** One refers to its process's global generator. The other keeps FITPACK's arrays, which
  are only partly set.
- **Fix:** A meaning names the global generator without its state, and takes only the set part of a
  spline. See [nullable-frame-diverges](nullable-frame-diverges.md).
- **Cost:** None.
- **Test:**
  `tests/serialization/test_meanings.py::test_processes_with_unlike_pasts_agree_on_every_type`,
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`
