# A plugin whose rows have an `id` gets `TeardownError`

Status: fixed

- **Found by:** nine ordinary plugins that insert into PostgreSQL. It was in no release.
- **Showed as:** Four raised, though every row was stored: those with `row.id`, `row["id"]` or
  `self.address`, and one that logged the worker's name.
- **Cause:** Any `name`, `id` or `address` in a hook's code was taken for the worker's.
- **Fix:** At first, the worker's attributes noted who read them. Now each task process gives its plugins a name of their own, so nothing is noted.
- **Test:** `tests/cluster/test_teardown_servers.py::test_with_no_scope_a_server_hears_of_all_rows_at_once`, since a plugin with no scope now has [one teardown](../set-up-scopes.md)
