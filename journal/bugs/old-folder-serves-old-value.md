# An idle old folder gave old values until its worker came back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A variable had its old value, and a taken value was handed out again.
- **Cause:** With no task or session there was no recovery, and names waited only 0.5 s.
- **Fix:** Names wait for the workers on record, until the first that knew this folder, for at most
  `recovery_wait`.
- **Cost:** That wait, after a restart that no earlier worker survives.
- **Test:**
  `tests/core/test_coordination.py::test_an_idle_old_folder_waits_for_a_late_worker_before_it_gives_a_value`
