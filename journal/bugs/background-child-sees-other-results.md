# A child that outlived its task read other users' results

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A forked child saved sevens in place of its task's input of ones.
- **Cause:** It inherited the map of the store, whose space was reused.
- **Fix:** Children that were forked while an input was mapped count as references to it. Those that are left when the task ends are ended, with a warning.
- **Cost:** Such a child does not finish. Similar tasks then get copies, and their children do.
- **Test:** `tests/cluster/test_isolation.py::test_a_child_that_outlives_a_mapped_input_is_ended_with_a_warning`
