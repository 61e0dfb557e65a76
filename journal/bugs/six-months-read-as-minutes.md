# `--history-age=6M` keeps six minutes of history

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The setting was accepted, and read as 360 s.
- **Cause:** Units of time are read in either case, and `m` is minutes.
- **Fix:** An age that ends in `m` or `M` is refused. Timeouts, which nobody gives in months, still take it.
- **Cost:** A scheduler that was given `30m` needs `30min`.
- **Test:** `tests/deploy/test_settings.py::test_an_age_that_could_be_months_or_minutes_is_refused`
