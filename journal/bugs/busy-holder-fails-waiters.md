# A holder that kept the GIL for 30 s failed those who waited

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** They got `HolderSilent`, though its worker was healthy.
- **Cause:** A holder's life was judged only by its own pings.
- **Fix:** A lease names its task's worker, and is not silent while that worker is on record.
- **Cost:** A task process that is stopped by itself keeps its waiters waiting.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_a_silent_task_keeps_others_waiting_only_while_its_worker_is_there`
