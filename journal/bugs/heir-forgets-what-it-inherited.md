# A second restore deletes the unclaimed results that a restarted worker had inherited

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After a restore, a worker is replaced by a new one, which takes its unclaimed results. That one is stopped, the backup is restored again, and it is started. It deletes them, so the newer folder gives `ResultDiverged`.
- **Cause:** A bequest names the scheduler that recorded a copy, but not the newest stamp that the giver had heard from it (`core/worker/enrolment.py`, `expect`). After a restart the heir has nothing to show that the backup lacks some of that scheduler's work.
- **Fix:** The bequest carries that stamp, and the heir notes it with its spill file.
- **Cost:** none
- **Test:** `tests/cluster/test_restoring.py::test_the_heir_keeps_them`
