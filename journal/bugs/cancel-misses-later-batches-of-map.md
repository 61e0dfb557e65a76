# Cancelling a `map` with a `batch_size` misses the batches that have not arrived

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** An operator cancels a `client.map(..., batch_size=50)` of 400 calls as it arrives.
  The first 50 are cancelled, and the other 350 run and finish.
- **Cause:** `map` makes a new `Job` for each batch, whose first `Submit` does not say `continues`.
  `Intake.take` sees it as a later call that only shares the job, and clears the cancellation.
  Another thread's `submit` of the same function joined the map's job, and cleared it too.
- **Fix:** A `map` or `map_together` has one job to itself, and every part after its first says
  `continues`.
- **Cost:** None.
- **Test:** `tests/client/test_reach_of_cancel.py`
