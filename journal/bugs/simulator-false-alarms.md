# Two simulator seeds failed with nothing wrong in the system

Status: fixed

- **Found by:** runs of many seeds
- **Showed as:** Seed 396 said that a finished job was on record as failed. Seed 360391 said, at 0.3,
  that a worker leaked its copies.
- **Cause:** In 396 a client died silently. A result that it held was then lost for good, and the
  scheduler sent the error on a connection that was still open. No scheduler can tell whether that was read.
  In 360391 nothing leaked: a simulated disk keeps the slow rate for all that was queued during a fault, so
  its writes ended 6 s after the check's 300 s. Left to run, the worker emptied.
- **Fix:** The history check accepts "failed" for exactly those jobs whose error lies unread on a dead
  client's connection. The leak check's 300 s now begin once the simulated disks have finished what
  was queued on them when the faults ended.
- **Cost:** none
- **Test:** `tests/sim/test_seeds.py::test_the_history_agrees_with_what_clients_were_told`
