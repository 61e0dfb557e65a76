# Training opens ports on every address

Status: fixed

- **Found by:** an independent test of credentials and quotas
- **Showed as:** In a cluster on loopback, each of XGBoost's ranks listens on 0.0.0.0 while it trains, with no token or TLS.
- **Cause:** XGBoost's native code opens those sockets itself. Only its tracker is given an address.
- **Fix:** While a rank runs, the gate passes its thread's `bind` to `bridge/listeners`, which puts the address that its peers use in place of 0.0.0.0. The same goes for LightGBM. The libraries' protocols have no token, so between machines that address still needs a firewall.
- **Cost:** None. [What is left](training-ports-take-no-token.md) is open.
- **Test:** `tests/libraries/test_training_ports.py`
