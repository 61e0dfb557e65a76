# Giving up one scheduler of three lets a stale one lead past the other

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The two that are left are started under a new `cluster_name`, the stale one first.
  It leads and serves old values.
- **Cause:** A new name gave up every rival.
- **Fix:** A new name gives up one absent scheduler, and waits if more are absent. `give_up` raises
  that number.
- **Cost:** Going on without two or more schedulers takes `--give-up N` as well, which the log says.
- **Test:**
  `tests/standby/test_founding.py::test_the_rest_are_started_under_a_new_name`
