# A short outage of etcd failed `put` and `set`

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** They were refused from its third second, where other changes wait 10 s.
- **Cause:** Any objection to a write was a refusal at once.
- **Fix:** They wait 10 s for a state folder that takes no writes.
- **Cost:** None.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_changes_wait_for_a_state_folder_that_is_briefly_failing`
