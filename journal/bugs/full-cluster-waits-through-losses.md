# A job that was too large waited for as long as machines kept being replaced

Status: fixed

- **Found by:** an independent test at the limits
- **Showed as:** With a loss every 8 s and a `holder_timeout` of 12 s, `ClusterFull` had not come after 105 s. It now comes after 48.
- **Cause:** Each lost worker put the failure off afresh. Bounding that was not enough: each replacement let some tasks finish, which began the shortage anew.
- **Fix:** A shortage also fails its job once its group has had no fewer unfinished tasks for `full_timeout` plus `holder_timeout`, with no room being freed. What is lost and made again is no gain.
- **Test:** `tests/core/test_room_at_the_limits.py::test_a_job_that_is_too_large_fails_though_workers_keep_being_replaced`
