# Retried futures keep their first error for good if the client's connection is reset

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** The connection was reset, or the scheduler restarted, while the answer to `future.retry()` was on its way. `retry` returned and the tasks ran and finished, but the future and its dependants stayed at "error" and `result()` raised the old exception. A second `retry` mended only the future that it named. A client that was cut off while another retried a published future kept the error too. It first showed in a loop of retries under random resets.
- **Cause:** `Retried` is sent once (`_report_revived` in `core/scheduler/tasks/delivery.py`), and a new connection gets only `Finished` and `Failed` (`_report_wanted`). `Holds.end` (`client/session/holds.py`) passes over news of a key that has failed.
- **Fix:** If a `retry` is unacknowledged at a reconnection, the client forgets the failures that the scheduler had reported, since it reports those that stand on each connection. News that such a key has finished also counts.
- **Cost:** A failed future may be pending for a moment then.
- **Test:** `tests/client/test_broken_links.py::test_retried_futures_give_their_results`
