# Training's ports take no token

Status: open

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A LightGBM rank took a plain connection with no token for its peer, and began to send to it. XGBoost's protocol has no token either, and neither is encrypted.
- **Cause:** The libraries' native code opens and reads those sockets.
- **Fix:** None yet. Next: bind ranks and the tracker to loopback, and carry their traffic over workers' authenticated links. Local users could still connect. Until then, train behind a firewall.
- **Cost:** none
- **Test:** `tests/libraries/test_training_ports.py::test_a_rank_says_nothing_to_a_peer_without_the_token`
