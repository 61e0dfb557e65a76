# Futures that a task had returned were lost when its result moved

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After a clean hand-over at SIGTERM, a task that used the futures failed with
  `DataLost`.
- **Cause:** Only the process that made the result held them, and only while its worker had the
  copy.
- **Fix:** Before its result is stored, a task tells the scheduler which futures it pickled, and
  waits until that is on disk. They then last as long as the result.
- **Cost:** A task that returns futures waits for one more write to the state folder.
- **Test:**
  `tests/client/test_contained_futures.py::test_returned_futures_outlive_the_worker_that_made_them`
