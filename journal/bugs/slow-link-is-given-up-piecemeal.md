# A machine with a very slow link is given up one worker at a time

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** On 80 workers, one machine's link fell to 3 Mbit/s. A shuffle took 72 to 79 s, against 12 s with that machine lost, and 340 to 550 tasks ran again.
- **Cause:** `Gathering._fetch` reports only a direct request on an open link. Readers that wait for a handshake or the relay go unreported, so the machine's blocks are never made again together. `Reachability` then suspends its workers singly.
- **Fix:** Readers report their waits on every route, and each machine has [one account and one verdict](../one-verdict.md). The shuffle takes 28 s, against 16 with the machine lost.
- **Test:** `tests/scenarios/test_verdicts.py`
