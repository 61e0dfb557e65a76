# A user with her own token could not start a `LocalCluster`

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It raised `WrongToken`.
- **Cause:** Her token became the new cluster's, and the handshake read it as a user's.
- **Fix:** Such a cluster gets a new token.
- **Cost:** None.
- **Test:** `tests/cli/test_own_tokens.py::test_a_user_starts_a_cluster_of_her_own`
