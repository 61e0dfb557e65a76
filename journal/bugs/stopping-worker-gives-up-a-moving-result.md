# A stopping worker gave up a result that was still on its way

Status: fixed

- **Found by:** reading the code
- **Showed as:** A result that needs over 60 s to reach a peer left the cluster with its worker.
- **Cause:** Only a whole result, or a part in the store, put the deadline off.
- **Fix:** Bytes count as they leave, up to four times what the worker holds, so that a transfer
  which keeps failing still ends the wait.
- **Test:** `tests/core/test_slow_handover.py`
