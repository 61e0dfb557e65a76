# A shuffle of long doubles was taken to differ when it was made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `ResultDiverged` after one kill.
- **Cause:** A block has a column's memory as it is, with six unset bytes in each number.
- **Fix:** The block has its frame's meaning, which leaves padding out.
- **Cost:** None beyond that hash.
- **Test:**
  `tests/serialization/test_meanings.py::test_processes_with_unlike_pasts_agree_on_every_type`,
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`
