# A restore ran cancelled jobs, and a connected client's fired ones

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** 4,000 rows for 2,000, and rows from a job that an operator had cancelled.
- **Cause:** Every task of a client that was back went on, and a cancellation had no stamp.
- **Fix:** Fired work goes on only if the client also holds it. Cancelling a job gets a stamp, and a
  worker that remembers it has the job cancelled again.
- **Cost:** Such fired jobs need `resume`. A cancellation takes one of the 256 stamps that workers
  remember.
- **Test:** `tests/core/test_restored.py`
