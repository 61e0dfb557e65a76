# A worker with two generations of a result can't be retired

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A restored backup runs an unseeded job again, beside its unclaimed first results. `retire` then fails after 30 s, saying that an empty worker has no room. Nothing is lost.
- **Cause:** The new generation moves first, and an heir that has a key on record declines another generation of it (`core/worker/acquiring.py`).
- **Fix:** The heir fetches it under an alias, beside the one that it has, and keeps it unclaimed like any displaced copy.
- **Cost:** One more field in a copy's record.
- **Test:** `tests/cluster/test_restoring.py::test_the_worker_can_be_retired`
