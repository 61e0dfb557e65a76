# After a long outage, the first worker back repeats the tasks that the others had finished

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** The scheduler's connections to all four workers are reset and refused for longer than `longest_outage`. Eight tasks finish meanwhile. All workers return within 0.1 s, with their results, yet six tasks run again. So it was in 0.4.
- **Cause:** A lost worker's tasks were queued once its lease had run out, even while the scheduler heard from no one. They went to the first worker back, and the others' results were then refused as stale.
- **Fix:** If a truce runs out while no worker is heard, its tasks wait until workers have been heard again for `worker_timeout`. Their locks pass on as early as before.
- **Cost:** After such an outage, a dead worker's tasks start again, or fail if they may not, only `worker_timeout` after some worker has joined. A worker that returns later than that may still find its tasks repeated, as it can't be told from a dead one.
- **Test:** `tests/core/test_truces.py`
