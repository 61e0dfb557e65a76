# Closing a SLURMCluster neither waits for teardowns nor reports their failure

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Rows that a teardown saves were missing after the `with` block. If it raised, nobody
  was told.
- **Cause:** `close` sent SIGINT, ran `scancel` and stopped the scheduler, all at once. It read losses
  only from local workers' files.
- **Fix:** After SIGINT it waits until Slurm no longer runs the jobs that had workers, and then asks the
  scheduler for the teardowns lost meanwhile.
- **Cost:** `close` takes as long as the workers take to exit, and up to 140 s if a job ignores SIGINT.
  Without a scheduler it waits, but hears of no failure.
- **Test:**
  `tests/deploy/test_slurm_cluster.py::test_closing_waits_for_teardowns_and_raises_if_one_fails`
