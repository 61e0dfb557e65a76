# A script that prints much and exits in a long outage counts as lost

Status: open

- **Found by:** an independent test of the fixes to what is on record, while fixing [a related bug](finished-script-runs-again-after-an-outage.md)
- **Showed as:** A script printed 600 kB and exited while the scheduler was away for longer than `longest_outage`. It had `--restarts`, and ran twice.
- **Cause:** A driver with over 256 KiB of unsent output waits for the scheduler, and is killed with its lease. A worker takes no more than that, since its reports are not charged to its cap and must fit one greeting.
- **Fix:** None yet. The driver could leave the output in a file on the spill disk, for the worker to send in pieces.
- **Way round:** Raise `longest_outage`, or have the script write its log to a file.
- **Test:** `tests/cli/test_submit.py::test_scripts_that_exit_in_a_long_outage_keep_status_and_output[600000]`
