# A result with futures in it fails if its worker dies just after it is delivered

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A deterministic task returns futures, and its user reads them. Its worker is killed
  a moment later. The task runs again and makes other futures, so its users get `ResultDiverged`.
  A kill a second later does no harm.
- **Cause:** `Saving` chooses such a result on the next tick and copies it in the background, while
  `Delivery` hands it over at once.
- **Fix:** Such a result is delivered only once it has been saved, or the save has failed.
- **Cost:** A result with futures in it arrives one write to the state folder later.
- **Test:** `tests/client/test_whose_future.py::test_returned_futures_outlive_a_worker_that_dies_as_they_are_delivered`
