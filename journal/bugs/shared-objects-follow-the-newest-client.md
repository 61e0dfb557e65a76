# Queues and locks followed the newest client

Status: fixed

- **Found by:** an independent test of dataframes and the client
- **Showed as:** Inside a second `with Client(...)`, confirmed puts vanished, a variable kept its
  old value, and a held lock was granted.
- **Cause:** An object that was given no client looked for the default one at each call.
- **Fix:** It is bound to the client that is current when it is made, or else first used, until that
  client is closed or the task ends.
- **Cost:** An object that was made before a second client no longer follows it: pass `client=`.
- **Test:** `tests/client/test_several_clients.py::test_shared_objects_stay_with_their_cluster`, and
  the three after it
