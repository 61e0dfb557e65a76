# A script that prints much and exits in a long outage counts as lost

Status: fixed

- **Found by:** an independent test of the fixes to what is on record, while fixing [a related bug](finished-script-runs-again-after-an-outage.md)
- **Showed as:** A script printed 600 kB and exited while the scheduler was away for longer than `longest_outage`. It had `--restarts`, and ran twice.
- **Cause:** A driver with over 256 KiB of unsent output waits for the scheduler, and is killed with its lease. A worker takes no more than that, since its reports are not charged to its cap and must fit one greeting.
- **Fix:** Once the script and its children have ended, such a driver leaves its lease, since it will only talk to the scheduler, which refuses a run that it has given up.
- **Cost:** The driver's process stays until the scheduler is back.
- **Test:** `tests/cli/test_submit.py::test_scripts_that_exit_in_a_long_outage_keep_status_and_output`
