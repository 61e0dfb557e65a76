# A scheduler restart or a reset connection ends an Optuna study that is kept in a database

Status: open

- **Found by:** an independent test of the clients
- **Showed as:** `study.optimize` with `DaskStorage("sqlite:///...")` raised `ClusterError: the process beside the scheduler ended mid-call` when the scheduler was restarted, or the connection reset, during a call of the storage. A study of short trials is in such a call most of the time.
- **Cause:** `Link.call_sidecar` (`client/link.py`) raises when its connection ends, and `bridge/optuna.py` does not try again.
- **Fix:** not tried. Reads and most writes can be repeated. Making or finishing a trial needs a look at whether it took effect.
- **Cost:** none
- **Test:** `tests/found/test_study_in_a_database_fails_mid_call.py::test_a_study_goes_on`
