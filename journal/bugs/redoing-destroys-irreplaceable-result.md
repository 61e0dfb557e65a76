# A pause makes the scheduler delete a finished result that it can't make again

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A model is made from a table and an unseeded sample, and lies on a healthy worker.
  The table has been released, and can't be made again: it is unseeded and was read, or its file is
  gone. The sample's worker is frozen for 5 s. The model's last copy is deleted, and it fails with
  `ResultDiverged` or the loader's error for good, though that worker returns with everything.
- **Cause:** The sample is made again and differs. No user has it or the model, so
  `Generations._replace` undoes the model at once. It neither waits for the absent holder nor keeps
  the old copies until it knows that they can be redone.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_redoing_destroys_irreplaceable_result.py`
