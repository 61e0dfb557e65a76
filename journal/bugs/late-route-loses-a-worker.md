# A worker that got a Service's new route late was given up after a restart

Status: fixed

- **Found by:** running the Kubernetes recipe's commands as an operator would
- **Showed as:** The night's script was lost, though its worker could reach the scheduler's own address.
- **Cause:** A scheduler with no standbys never told its workers that address.
- **Fix:** It does, with its state folder's number. See [Finding the scheduler again](../finding-the-scheduler-again.md).
- **Cost:** One more handshake, for a worker whose given address fails.
- **Test:** `tests/cluster/test_routes.py`, `tests/net/test_schedulers.py`
