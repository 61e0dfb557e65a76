# Training opens ports on every address

Status: open

- **Found by:** an independent test of credentials and quotas
- **Showed as:** In a cluster on loopback, each of XGBoost's ranks listens on 0.0.0.0 while it trains, with no token or TLS.
- **Cause:** XGBoost's native code opens those sockets itself. Only its tracker is given an address.
- **Fix:** None has been tried. Tying a rank's listeners to the worker's interface with `SO_BINDTODEVICE` would leave a moment open. Closing that would take intercepting `bind` in the task's process.
- **Cost:** none
- **Test:** `tests/libraries/test_training_ports.py`, expected to fail
