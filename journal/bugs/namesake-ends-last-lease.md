# A worker with the same name ends another's last lease

Status: fixed

- **Found by:** an independent test of the leases that fence a worker's tasks
- **Showed as:** The scheduler is stopped and started, a busy worker can't reach the new one, and a
  replacement joins under its name. Two runs of its task then write at once.
- **Cause:** `Parting.joining` took the name for proof that the first process had given up its lease.
- **Fix:** Only the same process does that.
  [Truces](../truces.md) have since replaced this.
- **Cost:** The tasks of a worker that was replaced unseen wait until its last lease has run out.
- **Test:** `tests/cluster/test_held_tasks.py::test_two_runs_do_not_overlap_when_a_cut_off_worker_is_replaced`
