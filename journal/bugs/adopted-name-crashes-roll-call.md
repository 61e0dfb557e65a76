# After an upgrade, a scheduler that asks workers crashes on an absent worker's name

Status: fixed

- **Found by:** an independent test of the fixes to state folders and upgrades
- **Showed as:** a folder from 0.3 lists a named worker that has not come back under that name.
  Every start under a new `cluster_name` then ends with `ValueError: bad address`, so no restore or
  giving up is possible. A roll call that an empty folder answers takes the same path.
- **Cause:** `Absences.adopt` stores the name as the address, and `Candidacy._named_by_workers`
  expects only `OSError` from `connect`.
- **Fix:** A worker whose address is not known counts as one that does not answer.
- **Cost:** None.
- **Test:** `tests/upgrade/test_late_workers.py::test_a_standby_is_given_up_after_an_upgrade`
