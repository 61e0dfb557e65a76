# A stream of `submit` calls for one table starves those for another

Status: fixed

- **Found by:** an independent test of the bound on passing a table's tasks, before any release
- **Showed as:** A client kept 100 calls of one function queued for one table, and submitted 40 for another that did not fit beside it. None of those had run after 1,320 others. Sent with `map`, they ended after 280.
- **Cause:** Only later *jobs* were limited in passing [a task that is set aside](second-table-starves.md), or [a lane](spilled-tables-lane-starves.md). Calls of one function share a job while they keep coming, so one job may never end.
- **Fix:** Only tasks of one batch, or of one graph, pass each other without limit, since those end. A `map` declares no size, so beyond its first 2,000 calls it is bounded like a stream. In the simulator, a `map` of 14,000 calls on seven tables loaded each 3.5 times for 2.8, and took 1% longer; 4,000 on two took 2% longer. 2,800 calls, by `map` or block by block, were unchanged.
- **Test:** `tests/scenarios/test_streams_of_calls.py::test_endless_calls_for_one_table_do_not_starve_another`
