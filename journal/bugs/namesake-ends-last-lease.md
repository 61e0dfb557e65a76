# A task runs twice at once when a worker under a last lease is replaced by name

Status: open

- **Found by:** an independent test of the core
- **Showed as:** The scheduler gets SIGTERM, and a busy worker can't reach the next one. Another
  worker joins under its name. The task starts there 4 s later, while the first run goes on for up
  to a minute, and both write to one file.
- **Cause:** `Parting.joining` shortens the last lease by name alone, though only the process that
  has it gives it up.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_namesake_ends_last_lease.py`
