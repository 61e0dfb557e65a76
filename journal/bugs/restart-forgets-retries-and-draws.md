# A scheduler's restart forgets used retries, and which tasks drew the same random numbers

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** after a restart a task had all its `retries` again. Two tasks that drew from copies of one generator both succeeded, with the same numbers, if a restart came between them or they ended while no scheduler heard.
- **Cause:** those counts and marks were only in the scheduler's memory, and a mark came only with a task's own report.
- **Fix:** retries and crashes are facts in the journal, and each mark has a row. A worker that joins lists the marks of its latest 1,024 results that have any, and they are checked before its copies are taken.
- **Cost:** two new facts and a new shelf in the state folder, of at most 65,536 small rows.
- **Test:** `tests/core/test_remembered_tries.py`, `tests/cluster/test_generators.py::test_draws_made_during_a_restart_are_checked`
