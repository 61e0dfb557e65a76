# A worker that is stopped while its only peer is silent exits with last copies

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** One of two workers is frozen or cut off, and the other gets SIGTERM. It exits at once, though the peer is back well within `drain_timeout`. A result that can't be remade then gives `ResultDiverged`.
- **Cause:** The scheduler told a worker that its hand-over was hopeless if no other was connected at that moment.
- **Fix:** It is hopeless only if no absent worker may be back either. A silent worker with no results stays on the journalled list of absent workers for 10 minutes. A worker whose hand-over stalls for 5 s writes its results out meanwhile, in case it is killed.
- **Cost:** The last worker takes all of `drain_timeout` to stop if a lost peer is not known to be gone.
- **Test:** `tests/cluster/test_draining.py::test_a_result_goes_to_a_peer_that_was_frozen`, `tests/core/test_retiring.py`
