# Large exceptions took a full node past its cap

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Tasks that failed with 7 MiB in their exceptions took a full node of 256 MiB to
  264.
- **Cause:** The worker read, decoded and encoded each one with nothing reserved.
- **Fix:** The task process first waits for a grant of four times its exception's size, and keeps it
  until its next order, by when the worker has measured itself.
- **Cost:** Results may be spilled to make room for an exception.
- **Test:**
  `tests/cluster/test_strays.py::test_a_large_exception_is_granted_room_for_the_workers_copies_of_it`
