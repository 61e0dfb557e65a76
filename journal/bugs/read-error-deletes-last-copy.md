# A passing read error on the spill disk deletes last copies

Status: open

- **Found by:** an independent test of the core under faults
- **Showed as:** A spill disk fails its reads (EIO) for 2 s, with every byte intact. Each spilled
  result that is read meanwhile is deleted at its first error. 13 of 20 unseeded results gave
  `ResultDiverged` for good, and `status` said nothing of the disk.
- **Cause:** `SpillFile._read_piece` turns any `OSError` into `Damaged`, as if the checksum had
  failed, and `Store.damaged` deletes the copy with no second try. Serving a peer and vouching read
  the same way.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_read_error_deletes_last_copy.py::test_spilled_results_outlast_a_moment_of_read_errors`
