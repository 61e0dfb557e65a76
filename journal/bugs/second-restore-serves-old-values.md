# A second restore serves old values, though a worker saw them change

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Monday's backup is restored, the scheduler is restarted, and Tuesday's is restored.
  What changed on Wednesday has Tuesday's value, with no error.
- **Cause:** The first restored folder noted the worker's stamps as its own, so the worker dropped
  those of the original folder. What was left began as the older copy.
- **Fix:** A worker keeps a folder's stamps until it meets one that went on from it, for up to four
  folders.
- **Cost:** none
- **Test:**
  `tests/cluster/test_restoring.py::test_a_newer_backup_is_still_known_to_be_old`
