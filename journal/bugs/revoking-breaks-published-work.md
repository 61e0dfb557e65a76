# A revoked user's published result can't be made if its task takes a lock

Status: fixed

- **Found by:** an independent test of the fixes to users' rights and the operator's tools
- **Showed as:** After `user revoke`, a published result whose task uses a `Lock`, a
  `SerializableLock` or `worker_client` fails with `TurnedAway` for every reader, if it was still
  running or a lost worker has it made again. Version 0.3 made it.
- **Cause:** `Clients.accepts` and `Clients.revoked` (`core/scheduler/clients/clients.py`) refuse and end
  every client in a revoked user's tasks, even tasks that a published name still needs.
- **Fix:** A client in a revoked user's task is admitted while others still want her tasks.
- **Cost:** none
- **Test:**
  `tests/cluster/test_kept_for_users.py::test_a_revoked_users_dataset_is_made_again_though_its_task_takes_a_lock`
