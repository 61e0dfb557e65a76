# A machine with a very slow link is given up one worker at a time

Status: open

- **Found by:** an independent test of sick machines
- **Showed as:** On 80 workers, one machine's link fell to 3 Mbit/s. A shuffle took 72 to 79 s, against 12 s with that machine lost, and 340 to 550 tasks ran again.
- **Cause:** `Gathering._fetch` reports only a direct request on an open link. Readers that wait for a handshake or the relay go unreported, so the machine's blocks are never made again together. `Reachability` then suspends its workers singly.
- **Fix:** None yet. Charge each machine for the time that others lose to it, and treat it as lost once that passes what its loss would cost. Report the wait on every route.
- **Test:** `tests/runtime/test_sick_holders.py::test_a_wait_for_a_handshake_or_the_relay_is_reported`
