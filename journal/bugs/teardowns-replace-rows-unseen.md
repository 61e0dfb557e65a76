# Teardowns can still replace each other's rows

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** About 30 of 40 rows were lost with no error, when teardowns saved through a program, removed older files first, or inserted with `ON CONFLICT`.
- **Cause:** Each task process has a teardown. The check for replacement does not see removals, programs or that SQL.
- **Fix:** Not tried. One teardown for a worker would end the whole kind, where a further rule would end one form.
- **Cost:** None.
- **Test:** `tests/cluster/test_process_state.py`
