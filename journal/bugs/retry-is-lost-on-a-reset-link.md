# Retried futures keep their first error for good if the client's connection is reset

Status: open

- **Found by:** an independent test of the clients
- **Showed as:** The connection was reset, or the scheduler restarted, while the answer to `future.retry()` was on its way. `retry` returned and the tasks ran and finished, but the future and its dependants stayed at "error" and `result()` raised the old exception. A second `retry` mended only the future that it named. It first showed in a loop of retries under random resets.
- **Cause:** `Retried` is sent once (`_report_revived` in `core/scheduler/delivery.py`), and a new connection gets only `Finished` and `Failed` (`_report_wanted`). `Holds.end` (`client/holds.py`) passes over news of a key that has failed.
- **Fix:** not tried. On a new connection the client could name the keys that it takes to have failed, and be told which have been revived.
- **Cost:** none
- **Test:** `tests/found/test_retry_is_lost_on_a_reset_link.py::test_retried_futures_give_their_results`
