# XGBoost's ports take no token

Status: fixed

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A LightGBM rank took a plain connection with no token for its peer, and began to send to it. XGBoost's tracker answers a stranger too, and neither library encrypts.
- **Cause:** The libraries' native code opens and reads those sockets.
- **Fix:** Done for LightGBM. Each attempt has a secret, a rank begins each connection with a ticket made from it, and `accept` drops any other (bridge/listeners.py). XGBoost is refused, before it opens a port, unless its tracker's address is loopback or in the scheduler's `trusted_networks`.
- **Considered:** Tickets for XGBoost too. Its tracker hands out the ranks' addresses and calls their error ports, so it must show and check them. It runs in the scheduler's sidecar, which has no gate, and serves several trainings. Its `connect` does not block, and its peers are not known beforehand, so they can't be told by address from a callback's own.
- **Left:** As limits: neither library encrypts, XGBoost admits anyone on a trusted network or its own machine, and a stranger may take a LightGBM rank's port before the rank does.
- **Cost:** A silent stranger delays a LightGBM training's start by 10 s for each connection. XGBoost on several machines needs the setting.
- **Test:** `tests/libraries/test_training_ports.py::test_a_lightgbm_rank_turns_strangers_away_and_trains_with_its_peer`, `::test_xgboost_leaves_loopback_only_for_a_network_that_an_operator_trusts`
