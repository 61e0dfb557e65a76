# A dataset stays failed after its team's workers return

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** A lost published result raised `EnvironmentMismatch` beside matching workers, which had been away for longer than `environment_timeout`.
- **Cause:** The timeout failed every queued task of the session, for good.
- **Fix:** When an environment gets a worker, lost results that failed for want of one are made again. New tasks that waited for them fail in their own right, so they stay failed.
- **Cost:** One pass over the tasks, in slices, at such a join.
- **Test:** `tests/core/test_environments.py`
