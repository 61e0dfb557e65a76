# A stopping worker gave up a handover that was still advancing

Status: fixed

- **Found by:** sending SIGTERM to the only holder of 1.5 GiB, with a store, on starved cores. A bucket that takes 0.9 s a request does the same every time
- **Showed as:** The worker exited with status 3 after 60 s, part of the way through, and the result was lost with its machine.
- **Cause:** With no `drain_timeout`, only a running task put the deadline off. So a worker could save no more than the store or its peers took in 60 s.
- **Fix:** Each result that leaves, and each new part that is written to the store or read back, puts it off too. That worker now exits with status 0 after 151 s.
- **Test:** `tests/core/test_departure.py::test_sigterm_waits_for_as_long_as_the_handover_advances`
