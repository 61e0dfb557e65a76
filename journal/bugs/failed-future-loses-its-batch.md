# One failed future makes `as_completed` drop the other results of its batch

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** With `with_results=True`, `next_batch()` over six ready futures, of which one had failed, raised its error. The five results were never yielded, and `is_empty()` was true. Dask gives all five.
- **Cause:** `next_batch` and `batches` take every ready future off the queue, and `_present_all` raises partway (`client/waiting.py`).
- **Fix:** A batch ends before a future that will raise, and the rest go back to the queue. An interrupt puts them all back.
- **Cost:** none
- **Test:** `tests/client/test_failed_tasks.py::test_the_other_results_of_a_batch_are_still_given`
