# A task's lock is never released if its worker and the scheduler restart together

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task held a `Lock`. Its worker's container and the scheduler were killed, and the worker came back first, at its old address. The task's next run waited for the dead one's lock, and failed with `HolderSilent`, as did every later job that wanted it. The last release does that too.
- **Cause:** `Fencing` releases only a holder whose worker it has followed. A new scheduler first looked at its first cycle, and by then the new process had taken the old one's place among the absent workers.
- **Fix:** It follows the stored holders as it begins to lead, before any worker can join.
- **Cost:** None.
- **Test:** `tests/core/test_tasks_clients.py::test_a_lock_passes_on_if_its_worker_has_rebooted_during_a_restart`
