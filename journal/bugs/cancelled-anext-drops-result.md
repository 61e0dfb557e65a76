# `async for` over `as_completed` loses a result when a step is cancelled

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** On an asynchronous client, `asyncio.wait_for(anext(completed), t)` over
  `as_completed(with_results=True)` times out while a result is being fetched. That result is never
  yielded, and the loop ends as if it were whole (0 of 5 results of 40 MB with t = 0.01 s).
  dask.distributed yields them all.
- **Cause:** `client/waiting.py`, `as_completed.__anext__`, takes the future off `_ready` before it
  awaits the fetch, and does not put it back when it is cancelled.
- **Fix:** A step that is cancelled puts its future back at the front.
- **Cost:** None.
- **Test:**
  `tests/client/test_callbacks.py::test_a_timed_out_step_loses_no_result`
