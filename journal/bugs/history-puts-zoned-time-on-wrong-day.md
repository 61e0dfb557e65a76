# `history` searches the wrong day for a time that has a zone but no date

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** at 22:11 in a zone eight hours behind UTC, `slackwater history --date 06:11 utc`
  searched the day before and missed a job that had just run. The same command in UTC found it.
- **Cause:** `_read` in `observe/dates.py` joined the time to today's date in the local zone, not in
  the zone that was typed. `--since` and `--until` are read by the same code.
- **Fix:** Today is that of the typed zone, also for "yesterday" and weekdays.
- **Cost:** none
- **Test:** `tests/cli/test_locales.py::test_a_job_is_found_by_the_minute_in_which_it_ran`
