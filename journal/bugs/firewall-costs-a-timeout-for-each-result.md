# Behind a firewall, each result cost a timeout

Status: fixed

- **Found by:** using the client through a port that only reaches the scheduler
- **Showed as:** Each result took 4 s, even with `direct_to_workers=False`.
- **Cause:** The client tried each worker before the relay, and avoided only that one, for 10 s.
- **Fix:** One try at a time runs in the background, and the argument is honoured. See [laptops](../laptops.md).
- **Test:** `tests/client/test_laptops.py::test_no_fetch_waits_for_a_worker_that_a_firewall_hides`
