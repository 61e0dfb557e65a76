# `scatter` and `replicate` ignored the kept quota

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Under a quota of 50 MB, a user kept 400 MB by scattering, and 160 MB by
  replicating.
- **Cause:** The quota only admitted tasks.
- **Fix:** Both ask for copies by one order, which now waits `full_timeout` for room in the asker's
  quota, and then raises `ClusterFull`.
- **Cost:** with a quota set, `replicate` of an unfinished result records its count only once the
  size is known
- **Test:** `tests/core/test_rights.py::test_copies_past_a_quota_wait_and_are_refused`
