# A script that had exited ran again after a long outage

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Two scripts exited with 0 early in an outage that outlasted `longest_outage`. No worker was lost. One ended with status 125 and without its last line. The other had `--restarts`, and ran twice.
- **Cause:** Only the driver knew the status and the last output. It waited for the scheduler, and was killed when the lease ended.
- **Fix:** The driver leaves both with its worker, and ends at once. The worker repeats them in each greeting until they are on record. With over 256 KiB of output, [the driver waits](wordy-script-is-lost-in-a-long-outage.md).
- **Cost:** A new message, `ScriptEnded`, and a field of `Register`. A worker holds up to 512 KiB for each script that ends in an outage.
- **Test:** `tests/cli/test_submit.py::test_scripts_that_exit_in_a_long_outage_keep_status_and_output`, `tests/core/test_reports.py::test_a_scripts_end_is_repeated_until_it_is_on_record`
