# A restarted worker offered the stub of a result that had stayed

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After SIGTERM and a restart, every task on that result failed with PicklingError.
- **Cause:** The stub was listed in the spill folder like any result.
- **Fix:** Stubs are not listed, so the result is made again.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_restarted_worker_does_not_offer_the_stub_of_a_result_that_stayed`
