# A LocalCluster whose preload fails starts, and then hangs

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The constructor returned, the workers exited for good, and the first task waited
  without end.
- **Cause:** Workers join before their preloads end, and nothing looked for a refusal after they had
  joined.
- **Fix:** With a preload, the start and `scale` wait for a call on each new worker, and raise the
  preload's error.
- **Cost:** They take as long as the preload does.
- **Test:** `tests/deploy/test_local_cluster.py::test_a_failing_preload_is_raised_by_the_start`
