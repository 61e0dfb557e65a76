# A restore reopened a kept environment

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A user who had been refused ran a task on another team's worker.
- **Cause:** `slackwater environment` left no stamp with the workers.
- **Fix:** It does. If a worker shows that the lists have changed since the backup, users' tokens
  stay suspended until `slackwater user trust`.
- **Cost:** All users wait for that command, as the stamp does not say which environment changed.
- **Test:** `tests/core/test_restored_rights.py`
