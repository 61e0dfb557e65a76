# A writer under `cache` and `repeatable` cleared its folder, and wrote nothing

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** The second `to_parquet(overwrite=True)` returned with no error, and left an empty folder. The CSV, JSON, ORC, text and npy writers were skipped too.
- **Cause:** `assign_marks` listed a writer only if it had no mark of the user's. So a `repeatable` one lacked the option `writes`, by which the cache, a restarted script and the stopping of unwanted writers know it.
- **Fix:** Every writer has `writes`, whatever its annotations. The rules that `repeatable` relaxes ask for that option themselves.
- **Test:** `tests/recall/test_cache.py::test_a_repeatable_writer_runs_each_time`
