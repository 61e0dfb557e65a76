# Ctrl-C in a loop over `as_completed` drops a result

Status: fixed

- **Found by:** an independent test of the client's API
- **Showed as:** A loop over `as_completed(futures, with_results=True)` was interrupted three times, and went on with the same object. It ended with 17 of 20 results, where dask.distributed gives all.
- **Cause:** `__next__` takes a future and then fetches its result. Unlike `next_batch` and `__anext__`, it does not put the future back if the fetch is interrupted.
- **Fix:** `__next__` puts the future back too, by the same test of whether the error is the task's own.
- **Test:** `tests/client/test_interrupted_streams.py::test_a_result_whose_fetch_is_interrupted_is_still_to_come`
