# A finished job's tasks run again only so that their results can be saved

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** 4,000 tasks appended a row and returned 50 KB. A worker was killed just after the answer had arrived, and about 900 rows were added again. The last release does the same.
- **Cause:** `Saving` holds a result until it has been copied, and that hold counted as a need when the result was lost.
- **Fix:** The hold ends with the last copy.
- **Cost:** None.
- **Test:** `tests/core/test_owed_saves.py::test_none_is_made_again_only_to_be_saved`
