# A client's tasks lose an option once another client takes its unpicklable result

Status: fixed

- **Found by:** an independent test of the fixes to the client
- **Showed as:** On one slot, a task set a pandas option and returned a lock. Its client's later tasks saw the option until another client's task took the lock, and then saw the default. They kept it before [options were watched](library-options-reach-another-client.md).
- **Cause:** The process was set apart for its client, so the visitor counted as a second outfit, and the process took no further tasks that could run elsewhere.
- **Fix:** It stays its client's, and now refuses the visitor (`Pool._outfit_with`).
- **Cost:** None. A visitor with other uploads or variables still has the process replaced, as modules may keep those.
- **Test:** `tests/cluster/test_visited_settings.py::test_a_client_keeps_its_option_after_anothers_visit`
