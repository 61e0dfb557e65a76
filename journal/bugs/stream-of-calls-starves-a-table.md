# A stream of `submit` calls for one table starves those for another

Status: open

- **Found by:** an independent test of the bound on passing a table's tasks, before any release
- **Showed as:** A client kept 100 calls of one function queued for one table, and submitted 40 for another that did not fit beside it. None of those had run after 1,320 others. Sent with `map`, they ended after 280.
- **Cause:** Only later *jobs* are limited in passing [a task that is set aside](second-table-starves.md), or [a lane](spilled-tables-lane-starves.md). Calls of one function share a job while they keep coming, so one job may never end.
- **Fix:** None yet. The bound could tell submissions apart, instead of jobs.
- **Test:** `tests/scenarios/test_streams_of_calls.py::test_endless_calls_for_one_table_do_not_starve_another`
