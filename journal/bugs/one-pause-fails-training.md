# One pause or cut of 3 to 4 s fails a training

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** XGBoost raised `KilledWorker` or `XGBoostError`, with no repeat, in half of the pauses of 3.5 to 4 s. LightGBM once raised `Socket recv error, Interrupted system call`.
- **Cause:** The lease lapsed and the rank was killed, but its worker was back before it was dropped, so the client saw no loss. Another rank's network error often came first, and hid the cause.
- **Fix:** A rank that gets its library's network error waits 5 s before it raises, so that the cause is told first (`run_rank` in bridge/retraining.py). The other ranks' failures quote the first one's. The client repeats the training after a lapsed lease, and after a network error that nothing came to explain.
- **Cost:** A repeat may begin up to 5 s later. A network error that will never pass, as from a firewall, is raised after three attempts. Network errors are known by the libraries' words.
- **Test:** `tests/libraries/test_boosting.py::test_training_starts_again_if_a_lease_lapses_on_a_worker_that_stays`, `tests/libraries/test_boosting.py::test_training_starts_again_if_a_pause_interrupts_a_ranks_link`
