# A job is refused during a restart, after an upgrade was undone

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** `EnvironmentMismatch` at once, where the job should have waited for its workers.
- **Cause:** An environment that had once been upgraded from never counted as current again.
- **Fix:** A worker's name belongs only to its latest environment, and one that still has a name is current.
- **Cost:** If some workers never come back after an upgrade, a client with the old versions waits for `environment_timeout` before its error.
- **Test:** `tests/core/test_environments.py`
