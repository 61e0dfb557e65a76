# When most machines vanished at once, even their shortest tasks waited five minutes

Status: fixed

- **Found by:** making eight of twelve machines vanish in silence during a map, and adding eight others
- **Showed as:** All other tasks ended, and the 16 that had been sent to those machines waited for `longest_outage`.
- **Cause:** The lost machines may hold a majority of the jury, and so may still be renewing each other's leases.
- **Fix:** A worker whose runs should soon end [needs every juror after 10 s](../truces.md#when-most-of-the-jury-vanishes), so any one can fence it. Tasks of unknown length still wait, as two runs must never overlap.
- **Test:** `tests/scenarios/test_spot.py::test_tasks_that_only_return_numbers_soon_start_again_after_many_machines_vanish`
