# A dead holder kept its lock if its worker went by a host name

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The lock was stuck until `reset()`.
- **Cause:** The scheduler asked only workers whose host equalled the holder's source address.
- **Fix:** It also asks those in the holder's own space of process ids.
- **Cost:** None.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_a_worker_is_asked_about_its_own_processes_whatever_its_host_is_called`
