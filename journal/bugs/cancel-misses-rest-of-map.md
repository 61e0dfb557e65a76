# Cancelling a `map` that is still being sent misses the rest of it

Status: fixed

- **Found by:** an independent test of the fixes to users' rights and the operator's tools
- **Showed as:** An operator cancels a `client.map` of 100,000 calls as it arrives. The job shows as
  cancelled, yet 99,123 of them run and finish.
- **Cause:** `Questions._cancel_job` marks a job as cancelled only if `received < declared`, and a
  job of calls declares no size.
- **Fix:** A batch says whether it continues a `map`, and is refused if that job has been cancelled.
- **Cost:** One more field in a batch.
- **Test:** `tests/client/test_reach_of_cancel.py::test_cancel_reaches_the_rest_of_a_map`
