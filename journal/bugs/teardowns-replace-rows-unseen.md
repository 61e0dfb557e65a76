# Teardowns can still replace each other's rows

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** About 30 of 40 rows were lost with no error, when teardowns saved through a program, removed older files first, or inserted with `ON CONFLICT`.
- **Cause:** Each task process has a teardown. The check for replacement did not see removals, programs or that SQL.
- **Fix:** The state of the check is on the gate's page, which programs share. A claimed file can't be removed, a file that is
  created or added to is claimed too, and a claim names the file however it is reached. An insert that yields to another row counts as replacing.
- **Options that lost:** One teardown for a worker can't be given the rows: they are in several processes, and only the plugin
  knows how to merge them. So the result is `TeardownError`: before the harm for files, and after it for a server.
- **Cost:** Teardowns whose programs talk to a server need `scope = "process"`, as other unknown clients do. A static program is still unseen.
- **Test:** `tests/cluster/test_teardown_servers.py`, from `test_a_program_replaces_no_others_rows_though_its_status_is_ignored` on
