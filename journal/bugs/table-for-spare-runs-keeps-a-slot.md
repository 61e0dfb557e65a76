# A table that was made again for spare runs could keep a slot for ever

Status: fixed

- **Found by:** an independent test of second runs
- **Showed as:** Its task waited for a file that had been removed. That worker ran nothing more, even after the client had closed.
- **Cause:** An unneeded run is left to finish, and only the spare runs themselves had a time limit.
- **Fix:** Such a run is given up once it is overdue, and stopped once nothing needs it.
- **Test:** `tests/scenarios/test_spare_runs.py::test_a_table_whose_second_run_hangs_is_stopped_and_holds_up_nothing`
