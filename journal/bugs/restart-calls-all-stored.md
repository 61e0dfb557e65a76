# Just after a restart, `status` says that the store has every published result

Status: fixed

- **Found by:** the simulator, once it checked `status` against the store's contents
- **Showed as:** The scheduler restarted while published results were not yet in the store. Until its recovery ended, `status` gave 0 as unstored, which tells an operator that the workers may go.
- **Cause:** The count began at 0, and only a round of `Storing` set it. None runs during recovery.
- **Fix:** A scheduler counts them from its journal as it begins to lead.
- **Cost:** One pass over the published keys at each start.
- **Test:** `tests/sim/test_confirmed.py::test_the_rules_hold`
