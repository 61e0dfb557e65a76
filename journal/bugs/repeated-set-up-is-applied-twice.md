# A plugin's logging handler or patch is applied twice

Status: fixed

- **Found by:** a plugin that adds a `FileHandler`, and removes it in its teardown
- **Showed as:** Every line was written twice, and a wrapped function was wrapped twice.
- **Cause:** Any teardown made each task process repeat the set-up, on top of its parent's.
- **Fix:** Only a teardown that could gather rows does. A repeat's handlers replace the inherited ones.
- **Cost:** A plugin that both patches and gathers must check for its own patch.
- **Test:** `tests/cluster/test_ordinary_plugins.py::test_each_row_is_written_once` and `::test_a_patch_is_applied_once`
