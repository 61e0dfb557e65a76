# A client's tasks lose an option once another client takes its unpicklable result

Status: open

- **Found by:** an independent test of the fixes to the client
- **Showed as:** On one slot, a task set a pandas option and returned a lock. Its client's later tasks saw the option until another client's task took the lock, and then saw the default. They kept it before [options were watched](library-options-reach-another-client.md).
- **Cause:** After the visit, the first client's tasks that don't take the result run in a new process. Why is not traced.
- **Fix:** None yet. Set the option in each task, or in a plugin.
- **Test:** `tests/cluster/test_visited_settings.py::test_a_client_keeps_its_option_after_anothers_visit`
