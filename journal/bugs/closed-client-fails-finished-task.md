# A task fails after it has returned, if it pickled a future and closed that future's client

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** `with Client(address)` in a task, which pickles a future and returns a number,
  raises `CancelledError: the client is closed`. 0.3 gave the number.
- **Cause:** Every future that a task pickles, for whatever purpose, is taken to be in its result,
  and is reported through its own session when the task ends.
- **Fix:** A future whose client has been closed is not reported.
- **Cost:** None.
- **Test:**
  `tests/client/test_broken_links.py::test_a_task_may_close_a_client_whose_future_it_has_pickled`
