# A rechunk of masked arrays was taken to differ when it was made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A mosaic with `masked_all` tiles raised `ResultDiverged` after one kill.
- **Cause:** The block kept each piece's bytes, unset ones too, and dropped its meaning.
- **Fix:** A block of pickled pieces has the meaning of those pieces.
- **Cost:** Each piece is hashed once more.
- **Test:**
  `tests/serialization/test_meanings.py::test_processes_with_unlike_pasts_agree_on_every_type`,
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`
