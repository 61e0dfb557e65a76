# A short pause swaps what a task had loaded for what its source has now

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task has read a file, its user has waited for it, and the file is then emptied.
  Its worker is frozen for 6 s, and returns. The future gives no rows, with no error.
- **Cause:** The second run differs, and is taken at once. `Trials` waits for an absent holder only
  if a user holds a descendant of the result, and not if one holds the result itself.
- **Fix:** The user's hold on the differing result itself makes it wait for its holder too.
- **Cost:** Up to 30 s and one more run, unless the lost worker is seen to have ended.
- **Test:** `tests/cluster/test_held_results.py::test_what_was_loaded_outlives_its_source_and_a_short_pause`
