# With two zones, losing the scheduler's zone kills the other's running tasks

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Five `once` tasks in the zone that survived failed with `KilledWorker`.
- **Cause:** Each of two zones had half of the quorum. Half can fence, but a truce takes more.
- **Fix:** The zone with more machines has one more seat.
- **Cost:** If that zone vanishes, its long tasks wait for `longest_outage` or `retire --gone`, as
  after any loss of most workers. They used to start again after `worker_timeout`.
- **What no cluster can do:** Cut the link between two zones. The scheduler sees what it would if the
  other zone had died, and that zone sees what it would if the scheduler's had. If it keeps its tasks
  running, the scheduler must not start them again. So only one of the two losses can be cheap. Two
  equal zones keep half each, as neither is known to be the scheduler's.
- **Test:** `tests/scenarios/test_zones.py::test_the_larger_of_two_zones_has_a_majority_of_the_jury`
