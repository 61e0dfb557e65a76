# A gang that has not started fails when one of its workers is away for a moment

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A gang waited for another to end. One of its workers had its link reset, was frozen for 6 s or was restarted. The gang failed at once with `KilledWorker`, "needs w1, which is not here". The last release does that too.
- **Cause:** `Gangs._fault` broke an unstarted gang on the first tick without that worker.
- **Fix:** Each rank waits `RETURN_SECONDS` for its worker, as one that has been sent does for its input.
- **Cost:** A gang that names a worker which never comes fails 30 s later. A training whose worker is lost before its ranks start is repeated that much later.
- **Test:** `tests/core/test_gangs.py::test_one_that_has_not_started_waits_for_a_worker_that_is_away`
