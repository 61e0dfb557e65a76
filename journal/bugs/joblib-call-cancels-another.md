# An error in one joblib call cancels another in the same `parallel_config` block

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** While a `Parallel(return_as="generator")` was still running, a second `Parallel` raised its task's error, or was left early with `break`. The first then raised `CancelledError`. joblib's own backend for Dask hangs there.
- **Cause:** Both calls have one `Backend`, and `abort_everything` (`client/joblib_backend.py`) cancels all of its `_running`.
- **Fix:** An abort cancels only the futures of a `Parallel` that is aborting.
- **Cost:** none
- **Test:** `tests/client/test_joblib_calls.py::test_an_error_in_one_call_spares_the_other`
