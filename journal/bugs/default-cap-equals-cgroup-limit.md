# The default cap left no room under the cgroup's limit

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** With no `--memory-limit`, as in the Kubernetes recipe, any overshoot or kernel
  memory would have had a full worker killed. Found by reading.
- **Cause:** The default was the limit itself.
- **Fix:** It is less by 1/32, and by at least 32 MiB.
- **Cost:** That much less memory for results.
- **Test:** `tests/deploy/test_settings.py::test_the_default_cap_is_the_cgroups`
