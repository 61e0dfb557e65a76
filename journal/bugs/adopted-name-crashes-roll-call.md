# After an upgrade, a scheduler that asks workers crashes on an absent worker's name

Status: open

- **Found by:** an independent test of the fixes to state folders and upgrades
- **Showed as:** a folder from 0.3 lists a named worker that has not come back under that name.
  Every start under a new `cluster_name` then ends with `ValueError: bad address`, so no restore or
  giving up is possible. A roll call that an empty folder answers takes the same path.
- **Cause:** `Absences.adopt` stores the name as the address, and `Candidacy._named_by_workers`
  expects only `OSError` from `connect`.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_adopted_name_crashes_roll_call.py`
