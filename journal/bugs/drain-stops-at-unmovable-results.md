# 256 results that can't move keep all later ones on a retiring worker

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A worker holds 300 unpicklable results, and then an ordinary unseeded one. It gets
  SIGTERM. The ordinary result is never handed to the idle second worker, so it leaves with its
  worker.
- **Cause:** `Orders._drain` looks only at the first `ORDERED_AT_ONCE` results that the worker
  holds, and never gets past those that can't move.
- **Fix:** Each tick takes a worker's oldest results, and a further page of the others in turn.
- **Cost:** None.
- **Test:**
  `tests/cluster/test_draining.py::test_a_result_is_handed_over_from_behind_unpicklable_ones`
