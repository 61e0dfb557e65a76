# `--follow` and `jobs` tell of a script's end that is not on record

Status: fixed

- **Found by:** reading the code, after `submit --follow` had once shown only the first of two runs
- **Showed as:** Only in a test of the scheduler's state machine.
- **Cause:** Only `wait` waited for the journal.
- **Fix:** Reading and listing show a script as it was until its end is on record.
- **Cost:** One write's delay.
- **Test:** `tests/core/test_submitted_scripts.py::test_an_end_is_told_only_once_it_is_on_disk`
