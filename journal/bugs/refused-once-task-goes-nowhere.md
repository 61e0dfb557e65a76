# A `once` task that a full disk refuses for its package is not tried elsewhere

Status: open

- **Found by:** an independent test of the fixes to the core and the workers
- **Showed as:** It raised `ClusterFull`, though none of it had run and another worker had room.
- **Cause:** `Outcomes._may_retry` never sends a `once` task again after an error.
- **Fix:** Not tried. The report would have to show the journal that the task had not begun, as a returned task's does.
- **Cost:** None.
- **Test:** `tests/cluster/test_refused_packages.py::test_a_refused_once_task_goes_to_a_worker_with_room`
