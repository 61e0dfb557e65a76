# A done-callback that waits on `get_executor()` stops every callback of its client

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A done-callback calls `executor.submit(...).result()`. It waits for ever, and so do
  the client's later callbacks and executor results. It works on dask.distributed.
- **Cause:** `client/connection.py` has one callback thread, and `client/executor.py` (`submit`)
  delivers results only through it.
- **Fix:** An executor delivers its results on a thread of its own.
- **Cost:** None.
- **Test:**
  `tests/client/test_callbacks.py::test_a_callback_may_wait_for_an_executor`
