# XGBoost can't train on a cluster that is not on loopback

Status: fixed

- **Found by:** an independent test of the fixes to training
- **Showed as:** On workers with any address but 127.0.0.1, each training ended with "Failed to connect to the error socket". The last release trained there.
- **Cause:** A rank's ports [were moved](training-opens-ports-with-no-token.md) from every address to the one that its peers use. But to end, a rank calls its own error port at 127.0.0.1.
- **Fix:** When a rank's thread calls loopback at a port that was moved, the call goes to where that port is (bridge/listeners.py).
- **Cost:** none
- **Test:** `tests/libraries/test_training_ports.py::test_an_xgboost_rank_can_end_at_an_address_other_than_loopbacks`
