# A revoked user's task goes on submitting work

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A task whose future was in its user's own Variable still submitted tasks 70 s after `user revoke`.
- **Cause:** Revocation let go of sessions' holds and fired tasks, but variables and queues still needed theirs.
- **Fix:** Once a second, `serving/revoked` cancels a revoked user's unfinished tasks that only their own items hold. So one that another user needed stops when they let go. The items stay, and their futures say why they were cancelled.
- **Cost:** One pass over jobs a second, and one over items while a revoked user has active tasks.
- **Test:** `tests/core/test_rights.py::test_revoking_stops_the_work_that_only_that_users_variables_and_queues_hold`
