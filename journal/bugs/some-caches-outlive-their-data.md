# Two caches outlive a change of their data

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A module that set-up imported keeps what it read from an earlier upload of a data file. A frame that is still alive lends its divisions to an equal one in another `job_environment`.
- **Cause:** That module is reloaded only if its own file differs. Dask keeps one object for equal expressions.
- **Fix:** Set-up's module runs again in place if it read the file on import, and was uploaded again after it, which is when Dask reloads it. Dask's table of expressions is kept apart for each `job_environment`.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`
