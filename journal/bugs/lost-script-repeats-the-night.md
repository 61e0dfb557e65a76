# A script that is restarted computes everything again

Status: fixed

- **Found by:** freezing a submitted script's worker for 7 s, when 100 of its 120 tasks had ended
- **Showed as:** With `--restarts 1`, the second run computed every task again, though the other workers had lost nothing.
- **Cause:** A lost script's clients end with it, which frees their results. Tasks are known by numbers that belong to a session, so the next run could not find them anyway.
- **Fix:** Such a script's tasks are [named](../names-of-tasks.md), their records stay until it ends, and the next run wants the old keys.
- **Test:** `tests/cluster/test_scripts_in_outages.py::test_a_restarted_script_finds_what_its_first_run_had_computed`, `tests/recall/test_restarts.py`
