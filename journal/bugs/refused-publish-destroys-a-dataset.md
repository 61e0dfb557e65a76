# A refused `publish_dataset` or `Variable.set` destroys the old value

Status: fixed

- **Found by:** an independent check of the promises
- **Showed as:** The call raised `ClusterFull`, and the name gave `DataLost` from then on.
- **Cause:** The scheduler refused the tasks, but carried out the replacement that had been sent
  behind them.
- **Fix:** `Names.objection` refuses to name keys that are unknown, or that descend from refused
  work.
- **Cost:** None.
- **Test:** `tests/core/test_last_copies.py::test_refused_work_takes_the_place_of_nothing`
