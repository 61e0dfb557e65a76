# A plugin whose rows have an `id` gets `TeardownError`

Status: fixed

- **Found by:** nine ordinary plugins that insert into PostgreSQL. It was in no release.
- **Showed as:** Four raised, though every row was stored: those with `row.id`, `row["id"]` or
  `self.address`, and one that logged the worker's name.
- **Cause:** Any `name`, `id` or `address` in a hook's code was taken for the worker's.
- **Fix:** The worker's attributes note who reads them during a hook. A read within a call of `print` or
  a logger does not count.
- **Cost:** A task that reads the worker's name makes one more Python call.
- **Test:**
  `tests/cluster/test_teardown_servers.py::test_an_unknown_server_needs_a_scope_and_no_shared_name`
