# A hot table behind a slow link leaves the other machines idle

Status: open

- **Found by:** an independent test of sick machines
- **Showed as:** A table that takes 0.1 s to make was on a machine with a link of 2 Mbit/s. That machine ran all 700 of its takers alone, and was never called slow.
- **Cause:** Only an exchange's readers report their waits, and only its blocks are made again.
- **Fix:** None yet. Charge each machine for the time that others lose to it, and treat it as lost once that passes what its loss would cost. Report every fetch, and make a hot result again once the wait passes its cost.
- **Test:** `tests/scenarios/test_half_sick.py::test_a_cheap_table_behind_a_slow_link_is_made_again_elsewhere`
