# Retiring the only worker deadlocks a task that waits for its children

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `slackwater retire` of the only worker, while a task there submits a child and
  waits for it. The child has nowhere to run, and neither the command nor the job ends in 45 s.
  Ending the command does not help. With no other worker, a retirement is promised to fail, and the
  worker to go back to work.
- **Cause:** `core/replicas/orders.py` (`_is_stuck`) counts any task on the worker as progress, even
  one that only waits, before it asks whether anyone is staying.
- **Fix:** A task that has seceded counts as progress only while another worker is staying, and
  no task waits for this one by name.
- **Cost:** none
- **Test:** `tests/cluster/test_draining.py::test_a_retirement_that_cannot_finish_gives_the_worker_back`
