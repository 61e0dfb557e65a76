# A default socket timeout killed later tasks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After `socket.setdefaulttimeout`, any task with a message of over 200 KiB failed with KilledWorker.
- **Cause:** Making a socket object under a default timeout made the link non-blocking.
- **Fix:** New links are made blocking, a look at a socket restores its flags, and the link mends itself.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_default_socket_timeout_kills_no_task`
