# A revoked user's fired tasks ran on, and fired more

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After `user revoke`, a task that fires its own successor went on for ever, with new
  clients in her name.
- **Cause:** Revoking only ended connected sessions, and a task's ticket was accepted whoever its
  user was.
- **Fix:** Sessions and batches record whether a user's own token is behind them. Revoking stops
  such fired tasks, ends such sessions even if they are away, and refuses their tasks' clients. Work
  that 0.3 journalled has no such record, and runs to its end.
- **Cost:** one more field in the rows of sessions and batches
- **Test:** `tests/core/test_rights.py::test_revoking_stops_fired_work_and_its_clients`
