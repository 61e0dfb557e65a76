# A result whose `__del__` deletes files through other code loses them too early

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A result's `__del__` calls a function outside its class, which deletes a folder. Later tasks find the folder gone.
- **Cause:** Results are pickled and dropped. One is kept only if its finaliser, or a method that it names, is seen to delete files.
- **Fix:** Rehearsing every finaliser in a fork was built, and undone. It [pinned harmless results](harmless-finaliser-pins-result.md), [ran native writes twice and failed tasks for memory](rehearsal-has-effects.md), and [missed removals that followed a write](rehearsal-trips-before-the-removal.md). Keeping every result that has a `__del__` was rejected: XGBoost's and LightGBM's models have one, and all their consumers would then run in one process.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_a_folder_that_its_finaliser_deletes_indirectly` and `tests/cluster/test_finalisers.py::test_one_keeps_its_file_however_it_would_remove_it`
