# A task that a full disk refuses for its package is sent again without a pause

Status: fixed

- **Found by:** an independent test of the fixes to the operator's tools
- **Showed as:** A worker's ext4 spill disk was full, and a task with a package could run nowhere else. For about 15 s, until it raised `ClusterFull`, the worker used 0.7 to 0.8 of a core and the scheduler a quarter of one. A plain task for that worker waited from 1 s to over 5 s meanwhile. A `once` task fails with `KilledWorker`, and is told that it "had begun" and needs more memory, though none of its code ran. At 005aea11 each failed at once, with only the disk's error.
- **Cause:** Since 19aa3eb0 the slot reports `NO_ROOM` at once. The worker is not paused, so `Capacity.may_retry` lets the task go straight back until `full_timeout`. The worker counts the task as begun.
- **Fix:** The process says that none of the task has run, so a `once` task raises `ClusterFull` with the disk's error. The first refusal of a task is reported at once, and each later one after half a second (`core/worker/refusals.py`). The worker is not paused, since tasks with no package can still run there. In 6 s of refusals, the worker and the scheduler now each use 0.2 s of a core.
- **Cost:** A task that is refused again learns of room up to a second later. Meanwhile the scheduler counts it among that worker's tasks.
- **Test:** `tests/core/test_refusals.py`, `tests/cluster/test_refused_packages.py::test_a_refused_task_is_not_sent_again_without_a_pause`, `tests/cluster/test_refused_packages.py::test_a_refused_once_task_is_not_said_to_have_begun`
