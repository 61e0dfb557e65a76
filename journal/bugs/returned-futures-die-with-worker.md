# A published list of futures did not outlive the worker that made it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `DataLost` after a retirement, and `ResultDiverged` after a kill.
- **Cause:** The futures were held by the task's process, and a second run makes other futures.
- **Fix:** As for [returned-future-lost-when-moved](returned-future-lost-when-moved.md). A user's
  result with futures in it is also saved in the state folder, so it needs no second run. One of
  over 16 MiB is not.
- **Cost:** Such a result takes room in the state folder, and its inputs count as delivered.
- **Test:**
  `tests/client/test_contained_futures.py::test_returned_futures_outlive_the_worker_that_made_them`
