# `nodes` with fewer workers drops the last reports of those that it merges

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After an orderly stop, `nodes` was started with one worker for two. Tasks that had written and raised ran again, and a script that had exited with 0 gave 125.
- **Cause:** `merge` moved a spill file's results, but not the reports beside it.
- **Fix:** They are added to the heir's before the file goes.
- **Cost:** None.
- **Test:** `tests/runtime/test_merging.py::test_the_heir_has_both_workers_last_reports`
