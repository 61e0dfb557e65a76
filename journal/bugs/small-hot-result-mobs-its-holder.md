# A small hot result is fetched by every worker from its one holder

Status: fixed

- **Found by:** a review of the links between workers
- **Showed as:** In the simulator, all 119 other workers fetched a model of 1 MiB from the one that made it. For 2,000 workers that is 7 s of handshakes, at the 3.5 ms that was measured for one.
- **Cause:** Only a result of 2 MiB or more went down a tree. After a barrier all ask at once, before there is a second holder.
- **Fix:** A smaller hot result goes down a tree too, once each of its holders has 16 fetches.
- **Test:** `tests/scenarios/test_broadcast.py::test_a_small_result_that_all_want_at_once_is_not_served_by_one_worker`
