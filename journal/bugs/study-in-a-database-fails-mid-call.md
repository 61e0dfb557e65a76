# A scheduler restart or a reset connection ends an Optuna study that is kept in a database

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `study.optimize` with `DaskStorage("sqlite:///...")` raised `ClusterError: the process beside the scheduler ended mid-call` when the scheduler was restarted, or the connection reset, during a call of the storage. A study of short trials is in such a call most of the time.
- **Cause:** `Link.call_sidecar` (`client/session/link.py`) raises when its connection ends, and `bridge/optuna.py` does not try again.
- **Fix:** After a reset the call is sent again, and runs once. After a restart or a takeover the storage repeats it, first looking whether a trial's state has been set. Making or deleting a study, and adding or taking an enqueued trial, still raise if a restart comes in the middle, since nothing shows whose doing the outcome is.
- **Cost:** A restart in the middle of making a trial can leave a spare one that stays `RUNNING`, as a killed worker does.
- **Test:** `tests/libraries/test_optuna_calls.py::test_a_study_goes_on`
