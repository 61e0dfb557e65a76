# One user's failures closed a worker to everyone

Status: fixed

- **Found by:** running a second user's tasks after the first one's had failed on a node
- **Showed as:** A node that lacked one user's file got no work from anybody, for twice as long each time. It was in no release.
- **Cause:** The evidence was one user's, and the verdict was the cluster's.
- **Fix:** Only that user's tasks avoid the worker, unless they can run nowhere else. It is shunned by all once two users avoid it at the same time, so that each of a hundred need not find a broken node out.
- **Cost:** On a broken node, a second user loses a few tries too.
- **Test:** `tests/core/test_lost_machines.py::test_one_users_failures_keep_only_that_users_tasks_off_a_worker`
