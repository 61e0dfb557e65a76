# A second run that had raised runs again after a restart, though its original is back

Status: fixed

- **Found by:** seed 9000021 of `python -m faults`
- **Showed as:** The original was held up until a third run had raised too.
- **Cause:** The journal still had the second run as unfinished.
- **Fix:** Its end is journalled.
- **Cost:** None.
- **Test:** `tests/core/test_rerun_across_restart.py::test_a_second_run_that_has_raised_is_not_made_good_after_a_restart`
