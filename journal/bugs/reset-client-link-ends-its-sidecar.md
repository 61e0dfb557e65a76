# One reset of a client's connection fails its XGBoost training

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** The client's connections were reset once during `xgboost.dask.train`, and it reconnected at once. The ranks trained to the end, could not reach the tracker, and `train` raised `XGBoostError` or `KilledWorker` and did not start again. Whatever `run_on_scheduler` had set up is also silently gone, though it is said to last until the client or the scheduler stops.
- **Cause:** `serve_sidecar` (`runtime/scheduler/sidecars.py`) kills the client's process beside the scheduler when its connection ends, and the tracker is in it. `Attempts._has_lost` (`bridge/retraining.py`) sees no lost worker or scheduler.
- **Fix:** The process lasts as long as the client's session. Calls are numbered, and the scheduler keeps each client's last answer, so a call that is sent again runs once.
- **Cost:** A killed client's process lasts for `client_grace`, and each client's last answer stays in the scheduler's memory.
- **Test:** `tests/client/test_broken_links.py::test_xgboost_trains_through_a_reset`
