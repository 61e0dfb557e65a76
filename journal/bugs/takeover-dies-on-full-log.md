# A standby that can't print exits as it takes over

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A standby whose standard output is on a full disk, or is a terminal that has
  closed, is in step for as long as it follows. When the leader goes, it wins the election and exits
  with status 1, so nobody leads.
- **Cause:** `cli/servers.py` prints `Scheduler at ...` only on leading, and lets the OSError end
  the program.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_takeover_dies_on_full_log.py::test_a_standby_takes_over_though_it_cannot_print`
