# With two zones, losing the scheduler's zone kills the other's running tasks

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Five `once` tasks in the zone that survived failed with `KilledWorker`.
- **Cause:** Each of two zones has half of the quorum. Half can fence, but a truce takes more.
- **Fix:** None yet. A majority for one zone would leave the scheduler unable to fence when that
  zone is lost, and the scheduler does not know its own zone. Three zones avoid it.
- **Test:** `tests/core/test_left_open.py`
