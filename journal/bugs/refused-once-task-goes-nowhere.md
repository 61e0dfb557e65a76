# A `once` task that a full disk refuses for its package is not tried elsewhere

Status: fixed

- **Found by:** an independent test of the fixes to the core and the workers
- **Showed as:** It raised `ClusterFull`, though none of it had run and another worker had room.
- **Cause:** `Outcomes._may_retry` never sent a `once` task again after an error.
- **Fix:** Its worker reports a lack of room only if it had not begun. So the scheduler takes back its note that it may have, and tries it elsewhere.
- **Cost:** None.
- **Test:** `tests/cluster/test_refused_packages.py::test_a_refused_once_task_goes_to_a_worker_with_room`
