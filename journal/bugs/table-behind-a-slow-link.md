# A hot table behind a slow link leaves the other machines idle

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** A table that takes 0.1 s to make was on a machine with a link of 2 Mbit/s. That machine ran all 700 of its takers alone, and was never called slow.
- **Cause:** Only an exchange's readers report their waits, and only its blocks are made again.
- **Fix:** Every fetch is charged to [the machine's account](../one-verdict.md), and any needed result is made again after a verdict. A short broadcast is watched too, so that its first receiver is moved and the holder shows as the cause. The job takes 29 s, against 17 with a machine lost.
- **Test:** `tests/scenarios/test_half_sick.py::test_a_cheap_table_behind_a_slow_link_is_made_again_elsewhere`
