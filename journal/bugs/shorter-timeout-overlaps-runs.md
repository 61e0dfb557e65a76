# Two runs overlap, and a lock is held twice, if the next scheduler has a shorter `worker_timeout`

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A scheduler had `--worker-timeout=30s`. A worker was cut off while its task added rows under a `Lock`, and the scheduler was started again without the flag. The task began elsewhere and got the lock, and both runs wrote for 17 s, with no error. The last release does that too.
- **Cause:** The journal had the length of a lease only if it was longer than its scheduler's usual one.
- **Fix:** It always has the longest lease that a worker may hold, including one from the scheduler before.
- **Cost:** None. A folder that the last release wrote lacks that length, so don't shorten the setting in the restart that upgrades it.
- **Test:** `tests/core/test_truces.py::test_a_restart_with_a_shorter_timeout_honours_the_former_leases`
