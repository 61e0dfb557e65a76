# Two clients' tasks that write to one folder wait for heartbeats

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** 80 small writes inside the tasks of two clients took 11 s instead of 0.6 s.
- **Cause:** Each waited until both clients had been heard since it asked, and an idle client speaks
  every 2 s. It then asked again only after 0.25 s.
- **Fix:** The scheduler asks those clients for an answer, and the pause grows from 10 ms. The same
  writes take 1.9 s on a busy machine.
- **Test:** `tests/libraries/test_writes_inside_tasks.py::test_a_write_waits_for_no_heartbeat_of_another_client`
