# When most machines vanish at once, their tasks wait five minutes, even if they have no effects

Status: open

- **Found by:** making eight of twelve machines vanish in silence during a map, and adding eight others
- **Showed as:** All other tasks ended, and the 16 that had been sent to those machines waited for `longest_outage`.
- **Cause:** The lost machines may hold a majority of the jury, and so may still be renewing each other's leases. No task starts twice at once, and only its end shows whether it has effects.
- **Fix:** None yet. Next: let a run's first effect need a lease from the scheduler itself, so that runs with none can start again at once. Until then, `slackwater retire --gone` ends the wait.
- **Test:** `tests/scenarios/test_spot.py::test_tasks_that_only_return_numbers_soon_start_again_after_many_machines_vanish`
