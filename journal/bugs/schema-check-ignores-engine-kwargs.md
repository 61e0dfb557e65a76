# The check of a replaced table's schema ignores `engine_kwargs`

Status: fixed

- **Found by:** an independent test of the latest fixes, which compared them with the release
- **Showed as:** With the search path in `connect_args`, `to_sql` replaced the job's own input, and
  left 3 of its 40 rows. With the user there, a copy to another schema raised `OperationalError`.
- **Cause:** `_schema_of` in `writing/inputs.py` connects with the URI alone.
- **Fix:** The lookup uses the writer's own `engine_kwargs`. A reader with options of its own may be reading any schema, so a namesake is refused.
- **Test:**
  `tests/libraries/test_guards_of_writes_open.py::test_a_search_path_in_engine_kwargs_shows_a_jobs_own_input`
