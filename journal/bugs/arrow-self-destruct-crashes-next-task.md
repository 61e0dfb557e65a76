# An Arrow table that one task destroyed crashed the next

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After `to_pandas(self_destruct=True)`, another user's task crashed and ran twice.
- **Cause:** Tables were taken never to change.
- **Fix:** A table's own words are watched, so the value is loaded again.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_a_kept_value_works_and_reaches_no_later_task`
