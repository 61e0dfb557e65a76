# A revoked token reads results from workers

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** After `user revoke`, or a second `user add`, the old token still fetched from a worker any result whose key and checksum it knew.
- **Cause:** The handshake shows only that the cluster once issued a token. Only the scheduler checked that it still held.
- **Fix:** A worker asks the scheduler at each request that comes with a user's or a task's token, and hangs up unless it says yes. The client then reads through the scheduler.
- **Cost:** A round trip to the scheduler for each such request, and a handshake if the worker has no link to spare; not measured. Such reads wait while no scheduler answers. Data links have a new message.
- **Test:** `tests/cli/test_revoking.py::test_workers_stop_serving_her_on_old_links_and_new`
