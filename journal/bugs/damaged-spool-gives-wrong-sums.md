# A damaged spool gave wrong sums

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** Bits that flipped on the spill disk changed a large file's totals, with no error.
- **Cause:** Batches on disk had no checksum.
- **Fix:** Each has an xxh3. A mismatch counts as a failed disk, so the task moves.
- **Cost:** One pass over each batch as it is written, and one as it is read.
- **Test:** `tests/batches/test_layouts.py::test_a_damaged_spool_is_a_failed_disk`
